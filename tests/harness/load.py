"""Background queries whose requests and replies are recorded and then checked."""

import itertools
import threading
import time
from dataclasses import dataclass

from harness.reference import check_answer
from harness.search import Answer, SearchError
from harness.waiting import wait_until


@dataclass(frozen=True)
class Record:
    # The query's vector in each space.
    vectors: dict
    # From time.monotonic().
    start_time: float
    end_time: float
    answer: Answer | None
    error: SearchError | None


class BackgroundLoad:
    """Sends queries from threads while its `with` block runs.

    queries maps each space to an array with one row per query; a request carries the row of every
    space. After UNAVAILABLE a request goes to the next router if failover is set. fields are those
    of SearchRequest.
    """

    def __init__(
        self, cluster, queries, k=10, thread_count=2, interval_s=0.01, failover=False, **fields
    ):
        self.records = []
        self._cluster = cluster
        self._queries = queries
        self._k = k
        self._interval_s = interval_s
        self._failover = failover
        self._fields = fields
        self._request_numbers = itertools.count()
        self._stopped = threading.Event()
        self._threads = [threading.Thread(target=self._send_queries) for _ in range(thread_count)]

    def __enter__(self):
        for thread in self._threads:
            thread.start()
        try:
            self.wait_for_queries(len(self._threads))
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception):
        self._stopped.set()
        for thread in self._threads:
            thread.join()

    def wait_for_queries(self, query_count=20):
        """Waits until query_count more queries have been answered or have failed."""
        expected_count = len(self.records) + query_count
        wait_until(lambda: len(self.records) >= expected_count, f"{query_count} queries")

    def list_errors(self):
        return [record.error for record in self.records if record.error]

    def check_answers(self, allow_errors=False):
        """Checks each answer against the version that it names, and returns the names seen."""
        errors = self.list_errors()
        assert allow_errors or not errors, f"{len(errors)} of {len(self.records)} queries failed"
        answered = [record for record in self.records if record.answer]
        assert answered
        for record in answered:
            version = self._cluster.store.versions[record.answer.version]
            check_answer(record.answer, version, record.vectors[record.answer.space], self._k)
        return {record.answer.version for record in answered}

    def _send_queries(self):
        while not self._stopped.wait(self._interval_s):
            self.records.append(self._send_query(next(self._request_numbers)))

    def _send_query(self, request_number):
        vectors = {space: rows[request_number % len(rows)] for space, rows in self._queries.items()}
        routers = self._cluster.routers
        start_time = time.monotonic()
        for attempt in range(len(routers) if self._failover else 1):
            router = routers[(request_number + attempt) % len(routers)]
            try:
                answer = self._cluster.search(vectors, self._k, router, **self._fields)
                return Record(vectors, start_time, time.monotonic(), answer, None)
            except SearchError as error:
                last_error = error
                if error.code != "UNAVAILABLE":
                    break
        return Record(vectors, start_time, time.monotonic(), None, last_error)
