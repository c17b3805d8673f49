"""The clients. Each method is one step, which a thread repeats."""

import time

import lockstep
import numpy as np
from lockstep.v1 import admin_pb2, search_pb2, write_pb2

from history.cluster import get_alias_status
from history.model import (
    LOT_SIZE,
    PRODUCER_COUNT,
    SPACES,
    SPACES_BY_ALIAS,
    TAGS,
    decode_vector,
    encode_vectors,
)

QUERY_KINDS = {
    "plain": 6,
    "multiple": 2,
    "values": 2,
    "popular": 2,
    "written": 2,
    "topic": 1,
    "unusual": 2,
    "filtered": 3,
    "group": 1,
    "item": 2,
    "page": 2,
    "listing": 2,
}
POPULAR_QUERY_COUNT = 5
MAX_LISTED_LOT_COUNT = 250
WRITE_TIMEOUT_S = 180


def list_ids(response):
    if response.id_type == search_pb2.ID_TYPE_STRING:
        return list(response.string_ids)
    return list(map(str, np.array(response.ids, np.uint64).view(np.int64).tolist()))


def is_memory_refusal(call):
    return call.code == "RESOURCE_EXHAUSTED" and "memory" in call.message


def list_space_refusals(response):
    """Returns the indexes of the changes that were refused for lack of an active space."""
    return {error.index for error in response.errors if "no active version is in" in error.message}


def make_search(queries, k, spaces=SPACES, **fields):
    vectors = [
        {"space": space, "values": encode_vectors(query, space).tolist()}
        for space in spaces
        for query in queries
    ]
    return search_pb2.SearchRequest(vectors=vectors, k=k, timeout_ms=4000, **fields)


def make_listing(catalog, lot, **fields):
    fields |= {"filter": {"all_of": [f"lot={lot}"]}, "return_attributes": ["price", "seller"]}
    return make_search([catalog.queries[lot]], LOT_SIZE + 1, **fields)


class Clients:
    def __init__(self, cluster):
        self.cluster, self.catalog = cluster, cluster.catalog
        self.log_position, self.last_requests, self.write_router = 0, {}, cluster.routers[0]
        self.producer_positions, self.skipped_backfill_space = {}, None
        # The best hits of a recent popular query, and the last page, as request and response.
        self.popular_ids, self.last_page = [], None
        self.probes = [
            {"space": space, "values": encode_vectors(self.catalog.probes, space).ravel().tolist()}
            for space in SPACES
        ]
        self.library_client = lockstep.Client([router.grpc_address for router in cluster.routers])

    def send_write(self, random, request, is_duplicate=True, **labels):
        """Repeats request on any router. Returns its response, or None if it has been cancelled."""
        deadline, router = time.monotonic() + WRITE_TIMEOUT_S, None
        while time.monotonic() < deadline:
            # Most first attempts go to a router that works, so the stream continues during a fault.
            if not router and random.random() < 0.9:
                router = self.write_router
            else:
                router = random.choice(
                    [other for other in self.cluster.routers if other is not router]
                )
            # A short timeout abandons a write in flight, so that its repetition overlaps it.
            timeout_s = random.choice([0.02, 1, 4], p=[0.05, 0.25, 0.7])
            event = self.cluster.call_method(
                router, "Write", request, timeout_s, is_duplicate=is_duplicate, **labels
            )
            if event.response:
                self.write_router = router
                # A repetition of an earlier write returns that write's position.
                if not is_duplicate:
                    self.log_position = event.response.log_position
                    self.producer_positions[request.producer_id] = self.log_position
                return event.response
            # Only a newer export may free the memory, and an export waits for this write.
            if not is_duplicate and is_memory_refusal(event) and self.cancel_write(random, request):
                return None
            time.sleep(0.05)
        raise TimeoutError(f"no write was acknowledged in {WRITE_TIMEOUT_S} s: {event.message}")

    def cancel_write(self, random, request):
        """Skips the sequence of request, and returns True, unless an attempt has been applied."""
        fence = write_pb2.WriteRequest(
            producer_id=request.producer_id,
            sequence=request.sequence + 1,
            if_last_sequence=request.sequence - 1,
        )
        return self.send_write(random, fence).last_sequence == fence.sequence

    def apply_changes(self, random, producer, keys, make_change, **labels):
        """Writes make_change(index, sequence) for each of keys.

        make_change returns a Change, and a function from the row before it to the row after it.
        The caller holds the lock of producer.
        """
        cluster = self.cluster
        cluster.sequences[producer] += 1
        sequence, before = cluster.sequences[producer], cluster.rows[keys]
        drawn = [make_change(index, sequence) for index in range(len(keys))]
        changes = [change for change, _ in drawn]

        def update_rows(refused_indexes=()):
            cluster.rows[keys] = before
            for index, (key, (_, update_row)) in enumerate(zip(keys, drawn, strict=True)):
                if index not in refused_indexes:
                    cluster.rows[key] = update_row(cluster.rows[key].copy())
            return cluster.rows[keys]

        request = write_pb2.WriteRequest(
            changes=changes,
            probes=self.probes,
            producer_id=f"producer-{producer}",
            sequence=sequence,
            wait_until_visible=random.random() < 0.1,
        )
        self.last_requests[producer] = [*self.last_requests.get(producer, [])[-3:], request]
        fields = {"keys": keys, "before": before, "after": update_rows()}
        with cluster.record_event("write", producer=producer, **fields) as event:
            event.log_position = np.inf
            if response := self.send_write(random, request, is_duplicate=False, **labels):
                event.log_position = response.log_position
                # HistoryChecker.check_vector_spaces verifies these refusals.
                event.after = update_rows(list_space_refusals(response))
            else:
                event.kind, cluster.rows[keys] = "refused_write", before
                cluster.sequences[producer] += 1

    def write_changes(self, random, producer):
        cluster, catalog = self.cluster, self.catalog

        def draw_change(index, sequence):
            return catalog.draw_change(random, keys[index], sequence)

        with cluster.producer_locks[producer]:
            if producer in self.last_requests and not cluster.is_forked and random.random() < 0.1:
                requests = self.last_requests[producer]
                self.send_write(random, requests[random.integers(len(requests))])
                return
            change_count = cluster.settings.changes_per_write
            keys = np.r_[
                random.choice(catalog.hot_keys, change_count // 2),
                random.integers(catalog.key_count, size=change_count - change_count // 2),
            ]
            keys += producer - keys % PRODUCER_COUNT
            best_keys = catalog.parse_ids(self.popular_ids)
            keys = np.r_[keys, best_keys[best_keys % PRODUCER_COUNT == producer][:2]]
            keys = keys[keys < catalog.key_count]
            self.apply_changes(random, producer, keys, draw_change)

    def write_with_wrong_probes(self, random):
        """Labels the output of one space's encoder as that of another."""
        space, other_space = random.choice(SPACES, 2, replace=False)
        vector = self.catalog.make_vector(0, other_space) | {"space": space}
        change = {"id": self.catalog.format_id(random.choice(self.catalog.hot_keys))}
        request = write_pb2.WriteRequest(
            changes=[{"put": change | {"vectors": [vector]}}],
            probes=[self.probes[SPACES.index(other_space)] | {"space": space}],
        )
        event = self.cluster.call_method(random.choice(self.cluster.routers), "Write", request)
        event.kind = "mislabelled_write"

    def add_vectors(self, random, producer, keys, space):
        """Encodes the content of keys, and writes the vectors after other writes have passed."""
        cluster, space_index = self.cluster, SPACES.index(space)

        def make_change(index, sequence):
            def update_row(row):
                if index not in stale_indexes:
                    row["has_vector"][space_index] = True
                    row["vector_sequence"][space_index] = sequence
                return row

            fields = {"id": self.catalog.format_id(keys[index]), "if_unchanged_since": position}
            fields["vector"] = self.catalog.make_vector(encoded_rows["content"][index], space)
            return write_pb2.Change(add_vector=fields), update_row

        with cluster.producer_locks[producer]:
            keys = keys[(keys % PRODUCER_COUNT == producer) & (cluster.rows["content"][keys] >= 0)]
            if cluster.is_forked or not len(keys):
                return
            encoded_rows, fork_count = cluster.rows[keys], cluster.fork_count
            position = self.producer_positions[f"producer-{producer}"]
        time.sleep(random.uniform(0, 0.5))
        with cluster.producer_locks[producer]:
            if cluster.fork_count == fork_count:
                rows = cluster.rows[keys]
                is_stale = rows["content_sequence"] != encoded_rows["content_sequence"]
                stale_indexes = set(np.flatnonzero(is_stale | (rows["content"] < 0)).tolist())
                self.apply_changes(random, producer, keys, make_change, stale_indexes=stale_indexes)

    def list_missing_vectors(self, space):
        request = admin_pb2.ListMissingVectorsRequest(space=space)
        return self.cluster.call_method(self.cluster.get_leader(), "ListMissingVectors", request)

    def backfill_vectors(self, random, space):
        event = self.list_missing_vectors(space)
        if event.response and space != self.skipped_backfill_space:
            keys = self.catalog.parse_ids(event.response.ids)
            for producer in range(PRODUCER_COUNT):
                self.add_vectors(random, producer, keys, space)

    def draw_filter(self, random):
        lowest = random.integers(9000)
        price_range = {"attribute": "price", "min": lowest, "max": lowest + random.integers(3000)}
        return random.choice(
            [
                {"all_of": [random.choice(TAGS)]},
                {"any_of": TAGS[1:]},
                {"none_of": TAGS[:1]},
                {"ranges": [price_range]},
                {"any_of_groups": [{"tags": TAGS[:2]}], "ranges": [price_range]},
            ]
        )

    def draw_search(self, random):
        """Returns a kind of QUERY_KINDS and its request."""
        catalog, weights = self.catalog, np.array(list(QUERY_KINDS.values()))
        kind = str(random.choice(list(QUERY_KINDS), p=weights / weights.sum()))
        k, fields = int(random.choice([10, 30, 100, 300, 300, 1000])), {}
        vector, key = random.choice(catalog.queries), random.choice(catalog.hot_keys)
        if random.random() < 0.2:
            fields["min_log_position"] = self.log_position
        elif random.random() < 0.15:
            fields["max_staleness_ms"] = random.choice([50, 200, 500, 2000])
        elif random.random() < 0.1:
            fields["min_epoch"] = self.cluster.status.epoch
        fields["allow_partial"] = random.random() < 0.2
        alias = str(random.choice(self.cluster.settings.aliases))
        if kind == "item" or random.random() < 0.5:
            fields["alias"] = alias
        elif alias != "default":
            fields["spaces"] = SPACES_BY_ALIAS[alias]
        staged_version = get_alias_status(self.cluster.status, alias).next.version
        if staged_version and random.random() < 0.2:
            fields["version"] = staged_version
        if kind == "listing":
            return kind, make_listing(catalog, key // LOT_SIZE, **fields)
        if kind == "popular":
            vector = catalog.queries[random.integers(POPULAR_QUERY_COUNT)]
        elif kind == "written":
            vector = catalog.contents[self.cluster.rows[key]["content"]]
        elif kind == "topic":
            vector = random.choice(catalog.topics)
            vector = vector + 0.3 * vector.std() * random.standard_normal(len(vector))
        elif kind == "unusual":
            mean = random.choice(catalog.queries, random.choice([2, 20])).mean(axis=0)
            vector = [-vector, mean, vector * 10, vector / 10][random.integers(4)]
        elif kind == "filtered":
            fields["filter"] = self.draw_filter(random)
        elif kind == "values":
            sellers = random.integers(62, size=random.choice([1, 3, 40]))
            values = [{"string_value": f"shop {seller}"} for seller in sellers]
            condition = {"attribute": "seller", random.choice(["any_of", "none_of"]): values}
            fields["filter"] = {"values": [condition]}
        elif kind == "group":
            fields["group_limit"] = {"attribute": "seller", "max_count": 1 + k // 30}
        elif kind == "item":
            fields["string_item_id"] = catalog.format_id(key)
        elif kind == "page" and self.last_page and random.random() < 0.8:
            request, response = self.last_page
            first = request.vectors[0]
            vector, k = decode_vector(first.values, first.space), request.k
            fields["exclude_string_ids"] = [*request.exclude_string_ids, *list_ids(response)]
        if random.random() < 0.3:
            fields["return_attributes"] = ["price", "seller"]
        queries = [] if kind == "item" else [vector]
        if kind == "multiple":
            queries += list(random.choice(catalog.queries, random.integers(1, 8)))
            if random.random() < 0.3:
                fields["filter"] = self.draw_filter(random)
        return kind, make_search(queries, k, **fields)

    def search_router(self, random, router):
        is_batch = random.random() < 0.2
        drawn = [self.draw_search(random) for _ in range(6 if is_batch else 1)]
        kinds, requests = zip(*drawn, strict=True)
        if is_batch:
            batch = search_pb2.BatchSearchRequest(requests=requests)
            self.cluster.call_method(router, "BatchSearch", batch, query_kinds=kinds)
            return
        event = self.cluster.call_method(router, "Search", requests[0], query_kinds=kinds)
        if event.response and kinds[0] == "popular":
            self.popular_ids = list_ids(event.response)[:60]
        elif event.response and kinds[0] == "page":
            self.last_page = requests[0], event.response

    def get_items(self, random):
        keys = random.choice(self.catalog.hot_keys, 40)
        ids = [*map(self.catalog.format_id, keys), *self.popular_ids]
        alias = random.choice(self.cluster.settings.aliases)
        request = search_pb2.GetItemsRequest(ids=ids, alias=alias, timeout_ms=4000)
        if random.random() < 0.3:
            request.min_log_position = self.log_position
        self.cluster.call_method(random.choice(self.cluster.routers), "GetItems", request)

    def search_with_failover(self, random):
        vector = random.choice(self.catalog.queries)
        vectors = {space: encode_vectors(vector, space) for space in SPACES[:2]}
        with self.cluster.record_event("failover_search", message="") as event:
            try:
                self.library_client.search(vectors, k=100, timeout_s=4)
            except lockstep.LockstepError as error:
                event.message = repr(error)

    def sample_status(self, _random, controller):
        request = admin_pb2.GetStatusRequest(omit_replicas=True)
        if status := self.cluster.call_method(controller, "GetStatus", request).response:
            self.cluster.status = status

    def has_final_status(self):
        """Returns whether `status` counts the missing vectors that all writes leave."""
        cluster = self.cluster
        self.sample_status(None, cluster.get_leader())
        return all(
            alias.active.missing_vector_count
            == np.count_nonzero(cluster.exports[alias.active.version].lacks_vectors(cluster.rows))
            for alias in cluster.status.aliases
            if alias.active.version
        )

    def list_all_items(self):
        """Reads evenly spaced lots at the end of the log, from the routers in turn."""
        routers, lot_count = self.cluster.routers, self.catalog.lot_count
        for lot in range(0, lot_count, 1 + lot_count // MAX_LISTED_LOT_COUNT):
            for alias in self.cluster.settings.aliases:
                fields = {"min_log_position": self.log_position, "alias": alias}
                request = make_listing(self.catalog, lot, **fields)
                router = routers[lot % len(routers)]
                self.cluster.call_method(router, "Search", request, query_kinds=["listing"])
