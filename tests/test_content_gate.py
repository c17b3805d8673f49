"""A version that lost or corrupted much of the active catalog needs --accept-content-change."""

import json
from dataclasses import replace

import lockstep
import numpy as np
import pytest
from harness import make_catalog

ITEM_COUNT = 6000
ROWS = np.arange(ITEM_COUNT)
RANDOM = np.random.default_rng(7)
TAGS = [["adult"] * int(row % 10 == 0) + [f"category-{row % 7}", f"seller-{row}"] for row in ROWS]
GOOD = make_catalog(ITEM_COUNT, ids=ROWS.astype(np.uint64) + 10**6, tags=TAGS)
RETRAINED = replace(GOOD, vectors=make_catalog(ITEM_COUNT, seed=1).vectors, space="model-b")


def scale_rows(catalog, rows, factor):
    vectors = catalog.vectors.copy()
    vectors[rows] *= np.float32(factor)
    return replace(catalog, vectors=vectors)


def shuffle_tail(values, start_row):
    order = np.concatenate([ROWS[:start_row], RANDOM.permutation(ROWS[start_row:])])
    return [values[row] for row in order]


def make_churned_catalog():
    """Deletes 10% of the items, adds 5%, embeds 10% anew and changes the tags of 10%."""
    vectors, ids = GOOD.vectors.copy(), GOOD.ids.copy()
    vectors[:900] = make_catalog(900, seed=2).vectors
    ids[:300] += np.uint64(10**6)
    catalog = replace(GOOD, vectors=vectors, ids=ids, tags=shuffle_tail(TAGS, 5400))
    return catalog.select_rows(np.flatnonzero((ROWS < 1000) | (ROWS >= 1600)))


# By the name of a check that must refuse them.
BAD_CATALOGS = {
    "lost_items": [GOOD.select_rows(ROWS[:1]), RETRAINED.select_rows(ROWS[:4000])],
    "lost_ids": [
        replace(GOOD, ids=ROWS.astype(np.uint64)),
        replace(RETRAINED, ids=ROWS.astype(np.uint64), space=GOOD.space),
    ],
    "changed_vectors": [replace(GOOD, vectors=np.array(shuffle_tail(GOOD.vectors, 3800)))],
    "changed_metric": [replace(GOOD, metric="cosine")],
    "degenerate_vectors": [
        scale_rows(GOOD, ROWS[:900], 0),
        scale_rows(RETRAINED, ROWS, 0),
        replace(RETRAINED, vectors=np.ones_like(GOOD.vectors)),
    ],
    "implausible_hits": [scale_rows(GOOD, ROWS[:60], 10), scale_rows(RETRAINED, ROWS[:120], 30)],
    "extreme_norms": [scale_rows(GOOD, ROWS[:2], 1e6)],
    "lost_tags": [replace(GOOD, tags=None), replace(RETRAINED, tags=[[]] * ITEM_COUNT)],
    "lost_tag": [replace(GOOD, tags=[tags[-2:] for tags in TAGS])],
    "reassigned_tags": [
        replace(catalog, tags=shuffle_tail(TAGS, 0)) for catalog in (GOOD, RETRAINED)
    ],
}


@pytest.fixture
def cluster(store, start_cluster):
    store.build_version("good", GOOD)
    cluster = start_cluster()
    cluster.run_command("rollout", "good")
    return cluster


def test_refuses_each_kind_of_damage(store, cluster):
    for check, catalogs in BAD_CATALOGS.items():
        for index, catalog in enumerate(catalogs):
            name = store.build_version(f"{check}-{index}", catalog).name
            error = cluster.run_command("rollout", name, "--force", expected_status=1).stderr
            assert f"{check} is " in error
            assert "--accept-content-change" in error
    assert cluster.get_status()["epoch"] == 1


def test_refuses_a_refresh_without_its_unchanged_rows(store, cluster):
    base = store.versions["good"]
    store.build_refresh("changed-rows", base, GOOD.select_rows(ROWS[:120]), [0])
    store.build_refresh("empty-file", base, GOOD.select_rows(ROWS[:0]), [0, 1])
    for name in ["changed-rows", "empty-file"]:
        error = cluster.run_command("rollout", name, expected_status=1).stderr
        assert "lost_items_of_changed_shards is " in error


def test_emptied_shard_counts_as_lost_items(store, start_cluster):
    catalog = replace(GOOD, shards=np.where(ROWS < 0.3 * ITEM_COUNT, 0, 1 + ROWS % 5))
    base = store.build_version("v1", catalog)
    store.build_refresh("emptied", base, catalog.select_rows(ROWS[:0]), [0])
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    assert (
        "lost_items is 30%" in cluster.run_command("rollout", "emptied", expected_status=1).stderr
    )


@pytest.mark.parametrize(("metric", "factor"), [("dot", 8), ("l2", 0)])
def test_refuses_a_few_rows_that_fill_every_answer(store, start_cluster, metric, factor):
    """The other rows are unit vectors, to which the zero vector is closer than any of them."""
    catalog = make_catalog(200_150, 128, shards=None, metric=metric)
    catalog = scale_rows(catalog, ..., 1 / np.linalg.norm(catalog.vectors, axis=1, keepdims=True))
    new_rows = np.arange(200_000, 200_150)
    store.build_version("v1", catalog.select_rows(np.arange(200_000)))
    damaged = scale_rows(catalog, new_rows, factor)
    store.build_version("damaged", damaged)
    store.build_version("other-queries", damaged, catalog.vectors[:100])
    store.build_version("ordinary", catalog)
    store.build_version("promoted", scale_rows(catalog, new_rows[:10], 20))
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    for name in ["damaged", "other-queries"]:
        error = cluster.run_command("rollout", name, expected_status=1).stderr
        assert "implausible_hits is " in error
    for name in ["ordinary", "promoted"]:
        cluster.run_command("rollout", name, "--dry-run")


def test_accepts_ordinary_nights(store, cluster):
    norms = RANDOM.lognormal(sigma=1, size=(ITEM_COUNT, 1)).astype(np.float32)
    store.build_refresh("emptied", store.versions["good"], GOOD.select_rows(ROWS[:0]), [2])
    store.build_version("churned", make_churned_catalog())
    store.build_version("resharded", replace(GOOD, shard_count=17, shards=None))
    store.build_version("retrained", replace(RETRAINED, vectors=1000 * norms * RETRAINED.vectors))
    store.build_version("other-metric", replace(RETRAINED, metric="l2"))
    store.build_version("grown", make_catalog(10 * ITEM_COUNT, space="model-b", **grow_columns()))
    for name in store.versions:
        cluster.run_command("rollout", name, "--dry-run")
    cluster.run_command("rollout", "churned")


def compute_model_fields(vectors):
    """Returns a cluster, a code that explains little variance, and a tier of the norm."""
    norms = np.linalg.norm(vectors, axis=1)
    return {
        "cluster": np.argmax(vectors[:, :7], axis=1),
        "code": np.digitize(vectors[:, 7], np.quantile(vectors[:, 7], np.arange(1, 25) / 25)),
        "tier": np.digitize(norms, np.quantile(norms, [0.25, 0.5, 0.75])),
    }


def build_tagged_version(store, name, catalog, fields, **flags):
    """`fields` maps a tag prefix to its value in each row."""
    tags = [[f"{prefix}{values[row]}" for prefix, values in fields.items()] for row in ROWS]
    store.build_version(name, replace(catalog, tags=tags), **flags)


def plan_rollout(cluster, name, expected_status=0):
    return cluster.run_command("rollout", name, "--dry-run", expected_status=expected_status).stderr


def test_only_declared_fields_may_change_with_the_model(store, start_cluster):
    def build_version(name, catalog, derived_fields):
        fields = {f"{key}=": value for key, value in compute_model_fields(catalog.vectors).items()}
        build_tagged_version(store, name, catalog, fields, derived_tag_field=derived_fields)

    build_version("v1", GOOD, [])
    build_version("undeclared", RETRAINED, ["cluster", "code"])
    build_version("declared", RETRAINED, ["cluster", "code", "tier"])
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    assert "build with --derived-tag-field tier" in plan_rollout(cluster, "undeclared", 1)
    cluster.run_command("rollout", "declared")


CLUSTERS = [compute_model_fields(catalog.vectors)["cluster"] for catalog in (GOOD, RETRAINED)]
SHUFFLED_ROWS = np.random.default_rng(0).permutation(ROWS)


@pytest.mark.parametrize("value_count", [5, 2000])
def test_shuffled_tag_field_is_rejected_beside_other_fields(store, start_cluster, value_count):
    def build_version(name, catalog, clusters, rows):
        fields = {"cluster=": clusters, "region=": rows % value_count}
        fields |= {"category=": ROWS % 7, "size=": ROWS % 11, "brand-": ROWS % 13}
        build_tagged_version(store, name, catalog, fields, derived_tag_field="cluster")

    build_version("v1", GOOD, CLUSTERS[0], ROWS)
    build_version("same-space", GOOD, CLUSTERS[0], SHUFFLED_ROWS)
    build_version("new-space", RETRAINED, CLUSTERS[1], SHUFFLED_ROWS)
    build_version("right", RETRAINED, CLUSTERS[1], ROWS)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    for name in ["same-space", "new-space"]:
        error = plan_rollout(cluster, name, 1)
        assert "reassigned_tags is " in error and 'tags of field "region"' in error
    plan_rollout(cluster, "right")


def test_shuffled_tags_without_a_name_are_rejected_in_a_new_space(store, start_cluster):
    build_tagged_version(store, "v1", GOOD, {"cluster:": CLUSTERS[0], "region:": ROWS % 5})
    fields = {"cluster:": CLUSTERS[1], "region:": SHUFFLED_ROWS % 5}
    build_tagged_version(store, "v2", RETRAINED, fields)
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    cluster.run_command("rollout", "v1")
    assert "tags without a NAME= moved" in plan_rollout(cluster, "v2", 1)


def roll_out_derived_fields(store, start_cluster, catalogs, fields):
    """`fields` maps the name of a derived field to its values in each of the two `catalogs`."""
    cluster = start_cluster(nodes=1, replicas=1, routers=1)
    for index, catalog in enumerate(catalogs):
        tags = {f"{name}=": values[index] for name, values in fields.items()}
        build_tagged_version(store, f"v{index}", catalog, tags, derived_tag_field=list(fields))
        cluster.run_command("rollout", f"v{index}")
    return cluster


def test_redrawn_tag_field_is_accepted_in_a_new_space(store, start_cluster):
    # The second model also has fewer clusters.
    fields = {"cluster": [CLUSTERS[0], CLUSTERS[1] % 3], "bucket": [ROWS % 5, SHUFFLED_ROWS % 5]}
    cluster = roll_out_derived_fields(store, start_cluster, (GOOD, RETRAINED), fields)
    assert cluster.get_status()["active"]["version"] == "v1"


def compute_residual_codes(vectors):
    """Returns three levels of residual k-means codes, with 32 centroids each."""
    levels = []
    for _ in range(3):
        codes = ROWS % 32
        for _ in range(5):
            centroids = np.array([vectors[codes == code].mean(axis=0) for code in np.unique(codes)])
            codes = np.argmin((centroids**2).sum(axis=1) - 2 * vectors @ centroids.T, axis=1)
        vectors = vectors - centroids[codes]
        levels.append(codes)
    return levels


def test_residual_codes_are_accepted_on_two_shards(store, start_cluster):
    catalogs = [
        replace(make_catalog(ITEM_COUNT, 64, shard_count=2, seed=seed), ids=GOOD.ids, space=space)
        for seed, space in enumerate(["model-a", "model-b"])
    ]
    levels = zip(*(compute_residual_codes(catalog.vectors) for catalog in catalogs), strict=True)
    fields = {f"code{level}": codes for level, codes in enumerate(levels)}
    cluster = roll_out_derived_fields(store, start_cluster, catalogs, fields)
    assert cluster.get_status()["active"]["version"] == "v1"


def test_catalog_with_clusters_and_spread_norms(store, start_cluster):
    """The norms are those of implicit ALS, so a row times 10 is rarely an outlier."""
    random = np.random.default_rng(8)
    dimension = GOOD.vectors.shape[1]
    centres = random.standard_normal((30, dimension))[random.integers(30, size=ITEM_COUNT)]
    norms = random.lognormal(sigma=1.5, size=(ITEM_COUNT, 1))

    def train_model(space):
        vectors = norms * (centres + random.standard_normal(centres.shape))
        rotation = np.linalg.qr(random.standard_normal((dimension, dimension)))[0]
        return replace(
            GOOD, vectors=(vectors @ rotation).astype(np.float32), tags=None, space=space
        )

    active, retrained = train_model("model-a"), train_model("model-b")
    store.build_version("active", active)
    store.build_version("retrained", retrained)
    store.build_version("scaled", scale_rows(active, ROWS[:120], 10))
    store.build_version("shuffled", replace(retrained, ids=random.permutation(GOOD.ids)))
    half_shuffled_ids = np.array(shuffle_tail(GOOD.ids, ITEM_COUNT // 2))
    store.build_version("half-shuffled", replace(retrained, ids=half_shuffled_ids))
    cluster = start_cluster()
    cluster.run_command("rollout", "active")
    for name, check in [
        ("scaled", "scaled_vectors"),
        ("shuffled", "lost_neighbours"),
        ("half-shuffled", "lost_neighbours"),
    ]:
        error = cluster.run_command("rollout", name, expected_status=1).stderr
        assert f"{check} is " in error
        assert error.count("over the limit") == 1
    cluster.run_command("rollout", "retrained")


def grow_columns():
    return {"ids": np.arange(10 * ITEM_COUNT, dtype=np.uint64) + 10**6, "tags": TAGS * 10}


def test_dry_run_prints_the_comparison_and_the_flag_overrides(store, cluster):
    store.build_version("half", GOOD.select_rows(ROWS[:3000]))
    output = cluster.run_command("rollout", "half", "--dry-run", expected_status=1).stdout
    assert "it has 3000 items, and active version good has 6000" in output
    arguments = ["rollout", "half", "--accept-content-change"]
    plan = json.loads(cluster.run_command(*arguments, "--dry-run", "--json").stdout)
    exceeded = {check["name"] for check in plan["content_checks"] if check["exceeded"]}
    assert exceeded == {"lost_items", "lost_ids"}
    assert "half: active" in cluster.run_command(*arguments).stdout
    assert "good: active" in cluster.run_command("rollback", "--from=half").stdout


def test_python_client(store, cluster):
    store.build_version("half", GOOD.select_rows(ROWS[:3000]))
    with lockstep.AdminClient([item.grpc_address for item in cluster.controllers]) as admin:
        for refused_call in [admin.plan_rollout, admin.roll_out]:
            with pytest.raises(lockstep.FailedPreconditionError, match="lost_items is 50%"):
                refused_call("half")
        assert admin.plan_rollout("half", accept_content_change=True).content_checks[0].value == 0.5
        admin.roll_out("half", accept_content_change=True, hold=True)
        assert admin.activate_rollout("half").epoch == 2
        assert admin.roll_back(from_version="half").version == "good"
