"""Compares an answer with a brute-force search of its version and log position."""

from functools import partial

import numpy as np
from lockstep.v1.search_pb2 import (
    ITEM_STATE_ABSENT,
    ITEM_STATE_BLOCKED,
    ITEM_STATE_LIVE,
    ITEM_STATE_MISSING_VECTOR,
    Item,
)

from history.clients import list_ids
from history.model import (
    LOT_SIZE,
    SPACES,
    SPACES_BY_ALIAS,
    TAGS,
    decode_vector,
    encode_vectors,
    list_item_tags,
    make_attributes,
)

# Relative to the largest score. Versions differ by ten times as much.
SCORE_TOLERANCE = 2e-4


class AnswerChecker:
    def __init__(self, record, timeline, report):
        self.settings, self.catalog, self.exports = record.settings, record.catalog, record.exports
        self.timeline, self.report = timeline, report
        self.rows = timeline.rows
        self.norms = np.linalg.norm(self.catalog.contents, axis=1)
        self.lots = np.arange(self.catalog.key_count) // LOT_SIZE

    def compute_scores(self, query, scales):
        contents, query_norm = self.rows["content"], np.linalg.norm(query)
        products = (self.catalog.contents @ query.astype(np.float32))[contents] * scales
        if self.settings.metric == "dot":
            return products
        norms = self.norms[contents] * scales
        if self.settings.metric == "cosine":
            return products / (norms * query_norm)
        return 2 * products - norms**2 - query_norm**2

    def match_tag(self, tag):
        if tag.startswith("lot="):
            return self.lots == int(tag[4:])
        return self.rows["tags"] >> TAGS.index(tag) & 1 > 0

    def match_request(self, request):
        """Returns a mask of the keys that pass the filter and the exclusions."""
        conditions, mask = request.filter, np.ones(len(self.rows), bool)
        groups = [[tag] for tag in conditions.all_of] + [conditions.any_of]
        for tags in filter(None, groups + [group.tags for group in conditions.any_of_groups]):
            mask &= np.any([self.match_tag(tag) for tag in tags], axis=0)
        for tag in conditions.none_of:
            mask &= ~self.match_tag(tag)
        for bounds in conditions.ranges:
            mask &= (self.rows["price"] >= bounds.min) & (self.rows["price"] <= bounds.max)
        for condition in conditions.values:
            any_of, none_of = (
                [int(value.string_value[5:]) for value in values]
                for values in (condition.any_of, condition.none_of)
            )
            mask &= np.isin(self.rows["seller"], any_of) | (not any_of)
            mask &= ~np.isin(self.rows["seller"], none_of)
        excluded_ids = [*request.exclude_string_ids, *filter(None, [request.string_item_id])]
        mask[self.catalog.parse_ids(excluded_ids)] = False
        return mask

    def find_wrong_attributes(self, response, keys):
        is_wrong = np.zeros(len(keys), bool)
        for values in response.attributes:
            if values.attribute == "price":
                actual, expected = np.array(values.floats), self.rows["price"][keys]
            else:
                actual = np.array([int(text[5:] or -1) for text in values.strings], float)
                expected = np.where(self.rows["seller"] < 0, np.nan, self.rows["seller"])[keys]
            actual[list(values.missing_indexes)] = np.nan
            is_wrong |= ~np.isclose(actual, expected, rtol=0, equal_nan=True)
        return is_wrong

    def compare_hits(self, request, response, keys, may_be_blocked, is_known):
        """Returns the offending keys by promise, and the recall, for the current `rows`."""
        export, scores = self.exports[response.version], np.array(response.scores)
        scales, lacks_vector = export.get_scales(self.rows), export.lacks_vectors(self.rows)
        is_present = (self.rows["content"] >= 0) & ~lacks_vector
        if request.string_item_id:
            [key] = self.catalog.parse_ids([request.string_item_id])
            if not is_known[key]:
                return {}, None
            if not is_present[key]:
                return {"P1 item_id is present": [key]}, None
            queries = [self.catalog.contents[self.rows["content"][key]] * scales[key]]
        else:
            queries = [
                decode_vector(v.values, v.space)
                for v in request.vectors
                if v.space == response.space
            ]
        true_scores = np.max([self.compute_scores(query, scales) for query in queries], axis=0)
        tolerance = SCORE_TOLERANCE * np.abs(true_scores[keys]).max(initial=0.1)
        passes = self.match_request(request)
        is_wrong = {
            "P1 hits are present": self.rows["content"][keys] < 0,
            "P2 hits have a vector in the space": lacks_vector[keys],
            "P1 true scores": np.abs(scores - true_scores[keys]) > tolerance,
            "P1 filters and exclusions": ~passes[keys],
            "P1 attributes": self.find_wrong_attributes(response, keys),
        }
        offenders = {promise: keys[mask & is_known[keys]] for promise, mask in is_wrong.items()}
        is_missed = is_present & passes & is_known & ~may_be_blocked
        is_missed[keys] = False
        for shards in (self.catalog.shards, self.catalog.default_shards):
            if response.missing_shards:
                is_missed &= ~np.isin(shards, response.missing_shards)
        if len(keys) == request.k:
            is_missed &= true_scores > scores[-1] + tolerance
        if limit := request.group_limit.max_count:
            if not is_known.all():
                return offenders, None
            sellers = self.rows["seller"]
            counts = np.bincount(sellers[keys] + 1)[1:]
            offenders["P1 group limit"] = keys[
                np.isin(sellers[keys], np.flatnonzero(counts > limit))
            ]
            for seller in np.flatnonzero(counts >= limit):
                lowest_score = scores[sellers[keys] == seller][-1]
                is_missed &= (sellers != seller) | (true_scores > lowest_score + tolerance)
        if self.settings.index == "exact" or len(keys) < request.k:
            return offenders | {"P3 P4 no hit is omitted": np.flatnonzero(is_missed)}, None
        ranks = np.argsort(-np.r_[true_scores[keys], true_scores[is_missed]], kind="stable")
        return offenders, np.mean(ranks[: request.k] < request.k)

    def check_at_position(self, call, position, compare, check_promise):
        """Reports the offending keys of compare(is_known), and returns its second result."""
        if fork := self.timeline.find_fork(call):
            is_known = ~self.timeline.get_forked_keys(fork)
            self.timeline.seek_rows(self.timeline.count_writes(fork, np.inf))
        else:
            is_known = np.ones(len(self.rows), bool)
            self.timeline.seek_rows(self.timeline.count_writes(call, position))
        offenders, result = compare(is_known)
        for promise, keys in offenders.items():
            check_promise(promise, not len(keys), f"{len(keys)} keys {keys[:6]}")
        return result

    def check_answer(self, call, query_kind, request, response):
        def check_promise(promise, is_kept, description=""):
            name = f"{query_kind} k={request.k} {response.version}@{response.log_position}"
            return self.report.check_promise(promise, is_kept, call, f"{name} {description}")

        keys, scores = self.catalog.parse_ids(list_ids(response)), np.array(response.scores)
        is_valid = len(set(keys)) == len(keys) == len(scores) <= request.k and (keys >= 0).all()
        is_valid &= [v.attribute for v in response.attributes] == list(request.return_attributes)
        is_valid &= bool((scores[:-1] >= scores[1:]).all())
        if response.missing_shards:
            self.report.notes["partial answers"] += 1
            faults = self.timeline.list_faults(call.start_time, call.end_time)
            is_valid &= request.allow_partial and bool(faults) and response.version_epoch > 0
        spaces = [vector.space for vector in request.vectors] or SPACES
        has_space = self.exports[response.version].space == response.space in spaces
        if not check_promise("P3 form", is_valid) or not check_promise("P2 space", has_space):
            return
        is_blocked, may_be_blocked = self.timeline.get_blocked_keys(call)
        read_keys = np.r_[keys, self.catalog.parse_ids([*filter(None, [request.string_item_id])])]
        blocked_keys = read_keys[is_blocked[read_keys]]
        check_promise("P12 no blocked item", not len(blocked_keys), f"keys {blocked_keys}")
        compare = partial(self.compare_hits, request, response, keys, may_be_blocked)
        recall = self.check_at_position(call, response.log_position, compare, check_promise)
        if recall is not None:
            self.report.recalls[query_kind].append(recall)
            check_promise("P4 recall of at least 0.3", recall >= 0.3, f"recall {recall:.2f}")

    def is_item_right(self, item, key, space, scale, lacks_vector):
        row = self.rows[key]
        if row["content"] < 0:
            return item == Item(id=item.id, state=ITEM_STATE_ABSENT)
        vector = encode_vectors(self.catalog.contents[row["content"]], space) * scale
        vector = [] if lacks_vector else vector
        return (
            item.state == (ITEM_STATE_MISSING_VECTOR if lacks_vector else ITEM_STATE_LIVE)
            and len(item.vector) == len(vector)
            and np.allclose(item.vector, vector, rtol=1e-5, atol=0)
            and list(item.tags) == sorted(list_item_tags(key, row["tags"]))
            and dict(item.attributes) == make_attributes(row)
        )

    def check_items(self, call):
        def check_promise(promise, is_kept, description=""):
            name = f"{response.version}@{response.log_position}"
            return self.report.check_promise(promise, is_kept, call, f"{name} {description}")

        def compare_items(is_known):
            export = self.exports[response.version]
            scales, lacks_vector = export.get_scales(self.rows), export.lacks_vectors(self.rows)
            wrong_keys = [
                key
                for key, item in zip(keys, response.items, strict=True)
                if item.state != ITEM_STATE_BLOCKED
                and is_known[key]
                and not self.is_item_right(item, key, export.space, scales[key], lacks_vector[key])
            ]
            return {"P1 items by id": wrong_keys}, None

        response, keys = call.response, self.catalog.parse_ids(call.request.ids)
        if check_promise("P3 form", [item.id for item in response.items] == call.request.ids):
            is_certain, is_possible = self.timeline.get_blocked_keys(call)
            is_blocked = np.array([item.state == ITEM_STATE_BLOCKED for item in response.items])
            is_wrong = np.where(is_blocked, ~is_possible[keys], is_certain[keys])
            check_promise("P12 blocked items by id", not is_wrong.any(), keys[is_wrong])
            self.check_at_position(call, response.log_position, compare_items, check_promise)

    def check_not_found(self, call):
        """The item must be blocked, absent or without a vector at some time near that of call."""
        [key] = self.catalog.parse_ids([call.request.string_item_id])
        if self.timeline.get_blocked_keys(call)[1][key] or self.timeline.find_fork(call):
            return
        space_indexes = list(map(SPACES.index, SPACES_BY_ALIAS[call.request.alias]))
        is_absent = self.catalog.initial_rows["content"][key] < 0
        for write in self.timeline.writes[key % len(self.timeline.writes)]:
            if write.start_time < call.end_time and key in write.keys:
                is_recent = write.end_time > call.start_time - 30
                row = write.after[write.keys == key][0]
                is_deleted = row["content"] < 0 or not row["has_vector"][space_indexes].all()
                is_absent = is_deleted or (is_absent and is_recent)
        self.report.check_promise("P1 NOT_FOUND is true", is_absent, call, call.message)
