"""A float64 brute-force search, and the check of an answer against it.

Where a function takes conditions, they are those of get_eligible_rows.
"""

import numpy as np

# A float32 sum of n products differs from the true one by about sqrt(n) roundings of 2^-24,
# relative to the product of the norms. This allows for dimension 4,096.
RELATIVE_TOLERANCE = 4e-6


def compute_scores(metric, vectors, query):
    """Returns the true score of each row, and the tolerance of its float32 value."""
    vectors, query = np.asarray(vectors, np.float64), np.asarray(query, np.float64)
    if metric == "l2":
        scores = -np.square(vectors - query).sum(axis=1)
        return scores, RELATIVE_TOLERANCE * -scores
    # Unlike a matrix product, einsum gives equal rows equal scores and starts no BLAS threads.
    products = np.einsum("ij,j->i", vectors, query)
    norms = np.sqrt(np.einsum("ij,ij->i", vectors, vectors) * np.square(query).sum())
    if metric == "dot":
        return products, RELATIVE_TOLERANCE * norms
    return products / np.where(norms > 0, norms, 1), np.full(len(vectors), RELATIVE_TOLERANCE)


def get_eligible_rows(catalog, exclude_ids=(), filter=None, missing_shards=()):
    """Returns the rows that an answer may hold. filter has the form of a request's filter."""
    is_eligible = ~np.isin(catalog.ids, np.array(list(exclude_ids), dtype=np.uint64))
    if len(missing_shards) > 0:
        is_eligible &= ~np.isin(catalog.shards, missing_shards)
    if filter:
        all_of, any_of, none_of = (
            set(filter.get(name, ())) for name in ("all_of", "any_of", "none_of")
        )
        is_eligible &= [
            all_of <= tags and (not any_of or bool(any_of & tags)) and not none_of & tags
            for tags in map(set, catalog.tags or [()] * len(catalog.ids))
        ]
    return np.flatnonzero(is_eligible)


def search_by_brute_force(catalog, query, k, **conditions):
    """Returns the ids and scores of the top k, with ties in ascending order of id."""
    rows = get_eligible_rows(catalog, **conditions)
    scores = compute_scores(catalog.metric, catalog.vectors, query)[0][rows]
    order = np.lexsort((catalog.ids[rows], -scores))[:k]
    return catalog.ids[rows[order]].tolist(), scores[order]


def measure_recall(answer, version, query, k, **conditions):
    expected_ids, _ = search_by_brute_force(version.catalog, query, k, **conditions)
    return len(set(answer.ids) & set(expected_ids)) / len(expected_ids) if expected_ids else 1.0


def check_answer(answer, version, query, k, **conditions):
    """Asserts the answer's labels, length, order and scores, and for an exact version its ids.

    An id may take the position of a better one only if float32 cannot tell their scores apart.
    """
    catalog = version.catalog
    assert (answer.version, answer.space) == (version.name, catalog.space)
    assert sorted(answer.missing_shards) == sorted(conditions.get("missing_shards", ()))
    eligible_rows = get_eligible_rows(catalog, **conditions)
    assert len(answer.ids) == len(answer.scores) == min(k, len(eligible_rows))
    assert len(set(answer.ids)) == len(answer.ids), "an id is repeated"
    hits = [(-score, item_id) for score, item_id in zip(answer.scores, answer.ids, strict=True)]
    assert hits == sorted(hits), "the order is not descending score, then ascending id"

    rows = np.array([catalog.rows_by_id.get(item_id, -1) for item_id in answer.ids], dtype=int)
    assert np.isin(rows, eligible_rows).all(), "an id is unknown, excluded or filtered out"
    scores, tolerances = compute_scores(catalog.metric, catalog.vectors, query)
    assert (np.abs(scores[rows] - answer.scores) <= tolerances[rows]).all(), "a score is wrong"
    if version.index != "exact" or len(rows) == 0:
        return

    omitted_rows = np.setdiff1d(eligible_rows, rows, assume_unique=True)
    is_better = scores[omitted_rows] - tolerances[omitted_rows] > answer.scores[-1]
    assert not is_better.any(), f"better ids are missing: {catalog.ids[omitted_rows[is_better]]}"
    tied_rows = omitted_rows[scores[omitted_rows] == scores[rows[-1]]]
    tied_rows = tied_rows[(catalog.vectors[tied_rows] == catalog.vectors[rows[-1]]).all(axis=1)]
    assert (catalog.ids[tied_rows] > catalog.ids[rows[-1]]).all(), "a tie went to the higher id"
