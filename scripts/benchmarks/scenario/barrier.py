"""Lets the hosts wait for one another, through empty objects in the store."""

import time
from datetime import datetime
from xml.etree import ElementTree

from scenario.context import Context, wait_until

TIMEOUT_SECONDS = 3600
POLL_SECONDS = 1


def wait_for_all_hosts(context: Context, name: str) -> float:
    """Returns the time at which the last host reached the barrier, which is the same for all."""
    prefix = f"barriers/{name}/"
    arrival_times: list[float] = []

    def announce_arrival() -> bool:
        return context.request_store("PUT", f"/{prefix}{context.host.index}").returncode == 0

    def have_all_arrived() -> bool:
        time.sleep(POLL_SECONDS)
        reply = context.request_store("GET", f"?prefix={prefix.replace('/', '%2F')}")
        if reply.returncode == 0:
            arrival_times[:] = [
                datetime.fromisoformat(element.text or "").timestamp()
                for element in ElementTree.fromstring(reply.stdout.decode()).iterfind(
                    ".//{*}LastModified"
                )
            ]
        return len(arrival_times) == len(context.hosts)

    wait_until(announce_arrival, "the store", TIMEOUT_SECONDS)
    wait_until(have_all_arrived, f"all hosts to reach {name}", TIMEOUT_SECONDS)
    return max(arrival_times)
