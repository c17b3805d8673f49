"""Sends the requests of catalog_fields.py over HTTP until SIGINT, and logs them as `bench` does.

It fails over, hedges, retries unavailable routers and sends min_epoch. It needs only the standard
library.
"""

import argparse
import base64
import http.client
import itertools
import json
import queue
import random
import signal
import threading
import time
from array import array
from pathlib import Path

HEDGE_DELAY_S = 0.5
# As in docs/reference/clients.md.
ROUND_DELAYS_S = [0.05, 0.1, 0.2, 0.4, 0.4, 0.4, 0.4, 0.4]


def encode_array(type_code, values):
    return base64.b64encode(array(type_code, values)).decode()


def make_call(request, k):
    """Returns the path and the body."""
    if request["kind"] == "get_items":
        return "/v1/get_items", request["conditions"]
    vectors = [
        {"space": space, "values": values[start : start + dimension]}
        for space, values in request["vectors"].items()
        for dimension in [len(values) // request["vector_count"]]
        for start in range(0, len(values), dimension)
    ]
    return "/v1/search", request["conditions"] | {"vectors": vectors, "k": k}


def post_call(address, call, timeout_s):
    """Returns the response or the error body, which has a code."""
    connection = http.client.HTTPConnection(address, timeout=timeout_s)
    try:
        connection.request("POST", *call)
        return json.load(connection.getresponse())
    except (OSError, http.client.HTTPException) as error:
        return {"code": "UNAVAILABLE", "message": repr(error)}
    finally:
        connection.close()


class CatalogClient:
    def __init__(self, routers, k, timeout_s, log):
        self._routers = routers
        self._k = k
        self._timeout_s = timeout_s
        self._log = log
        self._lock = threading.Lock()
        self._min_epoch = 0

    def send_request(self, request, first_router_index):
        line = request | {"send_time": time.time(), "k": self._k, "min_epoch": self._min_epoch}
        path, body = make_call(request, self._k)
        bounds = {"min_epoch": line["min_epoch"], "timeout_ms": int(1000 * self._timeout_s)}
        call = (path, json.dumps(body | bounds))
        routers = self._routers[first_router_index:] + self._routers[:first_router_index]
        deadline = time.monotonic() + self._timeout_s
        router, reply = self._call_routers(routers, call, deadline)
        line["round_count"] = 1
        for delay_s in ROUND_DELAYS_S:
            if reply.get("code") != "UNAVAILABLE" or time.monotonic() + delay_s >= deadline:
                break
            time.sleep(delay_s)
            line["round_count"] += 1
            router, reply = self._call_routers(routers, call, deadline)
        line |= reply | {"end_time": time.time(), "router": router}
        line["vectors"] = {
            space: encode_array("f", values) for space, values in request["vectors"].items()
        }
        if "code" not in reply:
            line |= {name: int(reply[name]) for name in ("epoch", "version_epoch", "log_position")}
            line["ids"] = encode_array("Q", map(int, reply.get("ids", ())))
            line["scores"] = encode_array("f", reply.get("scores", ()))
        with self._lock:
            self._min_epoch = max(self._min_epoch, line.get("epoch", 0))
            print(json.dumps(line), file=self._log, flush=True)

    def _call_routers(self, routers, call, deadline):
        """Returns a router's name and the first answer, or else the first error."""
        replies, errors = queue.SimpleQueue(), []

        def call_router(name, address):
            replies.put((name, post_call(address, call, self._timeout_s + 1)))

        for index in itertools.count():
            remaining_s = deadline - time.monotonic()
            if remaining_s <= 0 or len(errors) == len(routers):
                break
            if index < len(routers):
                threading.Thread(target=call_router, args=routers[index], daemon=True).start()
            try:
                name, reply = replies.get(timeout=min(HEDGE_DELAY_S, remaining_s))
            except queue.Empty:
                continue
            if "code" not in reply:
                return name, reply
            errors.append((name, reply))
        errors.sort(key=lambda error: error[1]["code"] != "RESOURCE_EXHAUSTED")
        if len(errors) == len(routers):
            return errors[0]
        return routers[0][0], {"code": "DEADLINE_EXCEEDED", "message": f"after {errors}"}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--router", nargs=2, action="append", metavar=("NAME", "HTTP_ADDRESS"))
    parser.add_argument("--requests", type=Path, required=True)
    parser.add_argument("--request-log", type=argparse.FileType("w"), required=True)
    parser.add_argument("--qps", type=float, required=True)
    parser.add_argument("--k", type=int, required=True)
    parser.add_argument("--timeout-s", type=float, required=True)
    parser.add_argument("--seed", type=int, required=True)
    arguments = parser.parse_args()
    stopped = threading.Event()
    signal.signal(signal.SIGINT, lambda *_: stopped.set())
    requests = json.loads(arguments.requests.read_text())
    client = CatalogClient(
        arguments.router, arguments.k, arguments.timeout_s, arguments.request_log
    )
    generator = random.Random(arguments.seed)
    while not stopped.is_set():
        time.sleep(generator.expovariate(arguments.qps))
        call = (generator.choice(requests), generator.randrange(len(arguments.router)))
        threading.Thread(target=client.send_request, args=call).start()


if __name__ == "__main__":
    main()
