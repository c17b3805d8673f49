"""What a cluster serves after writes from Parquet datasets."""

import lockstep
import numpy as np
import pytest
from harness.binary import BINARY
from harness.parquet_datasets import OPTIONS, run_parquet, write_parts

pa = pytest.importorskip("pyarrow")
pq = pytest.importorskip("pyarrow.parquet")
parquet = pytest.importorskip("lockstep.parquet")


def serve_version(start_cluster, name):
    """Returns a cluster on which the version is active, and takes vectors without probes."""
    cluster = start_cluster()
    cluster.run_command("rollout", name)
    cluster.run_command("space", "create", "a", "--dimension=3", "--unverified")
    return cluster


def write_source(cluster, source, **options):
    options |= {"cluster": cluster.cluster_file, "binary": BINARY}
    return parquet.write_from_parquet("a", source, **options)


def write_row(cluster, path, row, **options):
    pq.write_table(pa.table({name: [value] for name, value in row.items()}), path)
    write_source(cluster, path, vector_column="vector" if "vector" in row else None, **options)


def search_items(cluster, **options):
    """Returns the ids of all items, and the Answer."""
    addresses = lockstep.read_router_addresses(cluster.cluster_file)
    with lockstep.Client(addresses, timeout_s=30) as client:
        answer = client.search(np.ones(3), 10, space="a", **options)
    return answer.string_ids or answer.ids.tolist(), answer


def list_ids(cluster, *tags):
    return sorted(search_items(cluster, filter=lockstep.TagFilter(all_of=tags))[0])


def get_prices(cluster):
    ids, answer = search_items(cluster, return_attributes=["price"])
    return dict(zip(ids, answer.attributes["price"].tolist(), strict=True))


def test_write_keeps_the_tags_of_other_columns(store, start_cluster, tmp_path):
    columns = {
        "color": ["red"] * 2,
        "stock": ["yes"] * 2,
        "labels": [["sale=1"]] * 2,
        "flags": ["new"] * 2,
    }
    source = write_parts(tmp_path / "all", {"id": ["a", "b"], **columns})
    options = {"prefixed_tag_columns": ["color", "stock"], "tag_column": ["labels", "flags"]}
    parquet.build_version_from_parquet(store.uri, "v0", "a", source, **options, binary=BINARY)
    refresh = options | {"prefixed_tag_columns": ["stock"], "refresh_shards": range(48)}
    with pytest.raises(lockstep.BuildError, match="--tag-field color, which the refreshed"):
        parquet.build_version_from_parquet(
            store.uri, "v1", "a", source, base="v0", **refresh, binary=BINARY
        )
    cluster = serve_version(start_cluster, "v0")

    def write_tags(item_id, **values):
        supplied = {key: [name for name in options[key] if name in values] for key in options}
        write_row(cluster, tmp_path / "changes.parquet", {"id": item_id} | values, **supplied)

    with pytest.raises(lockstep.WriteError, match=r"also needs --tag-field \*flags"):
        write_tags("a", labels="old")
    write_tags("c", stock="no")
    write_tags("a", stock="no")
    write_tags("a", labels="old", flags="used")
    assert list_ids(cluster) == ["a", "b"]
    assert list_ids(cluster, "color=red", "stock=no", "old", "used") == ["a"]
    for tag in ["stock=yes", "sale=1", "new"]:
        assert list_ids(cluster, tag) == ["b"]
    with pytest.raises(lockstep.WriteError, match="add --tag-field 'color'"):
        write_tags("b", labels="color=blue", flags="used")


def read_tags(cluster, *ids):
    with lockstep.Client(lockstep.read_router_addresses(cluster.cluster_file)) as client:
        return [sorted(item.tags) for item in client.get_items(ids).items]


def test_null_keeps_tags_and_an_empty_list_removes_them(store, start_cluster, tmp_path):
    columns = {"color": [["red"]] * 2, "labels": [["sale"]] * 2, "flags": ["new"] * 2}
    source = write_parts(tmp_path / "all", columns, columns)
    options = {"prefixed_tag_columns": ["color"], "tag_column": ["labels", "flags"]}
    parquet.build_version_from_parquet(store.uri, "v1", "a", source, **options, **OPTIONS)
    cluster = serve_version(start_cluster, "v1")
    path = tmp_path / "changes.parquet"
    changes = {"id": [0, 1, 2], "color": [None, [], None], "labels": [None, None, []]}
    options["vector_column"] = None
    pq.write_table(pa.table(changes | {"flags": [None, "used", ""]}), path)
    with pytest.raises(lockstep.WriteError, match=r"row 1: .*labels is null"):
        write_source(cluster, path, **options)
    pq.write_table(pa.table(changes | {"flags": [None, None, ""]}), path)
    write_source(cluster, path, **options)
    expected_tags = [["color=red", "new", "sale"], ["new", "sale"], ["color=red"]]
    assert read_tags(cluster, 0, 1, 2) == expected_tags
    pq.write_table(pa.table(changes | {"flags": [None, "used", None]}), path)
    write_source(cluster, path, clear_missing=True, **options)
    assert read_tags(cluster, 0, 1, 2) == [[], ["used"], []]


def test_tag_column_is_replaced_whatever_names_the_versions_record(store, start_cluster, tmp_path):
    tags = [f"spec{number}=old" for number in range(300)]
    source = write_parts(tmp_path / "all", {"labels": [tags] * 2, "brand": ["acme"] * 2})

    def build_version(name, **options):
        options |= {"tag_column": "labels", "log_position": 0, **OPTIONS}
        parquet.build_version_from_parquet(store.uri, name, "a", source, **options)

    build_version("v1")
    cluster = serve_version(start_cluster, "v1")
    path = tmp_path / "changes.parquet"
    write_row(cluster, path, {"id": 0, "labels": ["spec1=new"]}, tag_column="labels")
    assert read_tags(cluster, 0) == [["spec1=new"]]
    # Its export precedes both writes.
    build_version("v2", prefixed_tag_columns=["brand"])
    cluster.run_command("rollout", "v2", "--hold", "--force")
    write_row(cluster, path, {"id": 1, "labels": ["sale"]}, tag_column="labels")
    cluster.run_command("activate", "v2")
    assert read_tags(cluster, 0, 1) == [["brand=acme", "spec1=new"], ["brand=acme", "sale"]]


def test_null_keeps_the_stored_value_unless_it_is_cleared(store, start_cluster, tmp_path):
    columns = {"id": ["a", "b"], "price": [1.5, 2.5], "stock": ["yes", "yes"]}
    options = {"attribute_columns": ["price"], "prefixed_tag_columns": ["stock"]}
    source = write_parts(tmp_path / "all", columns)
    parquet.build_version_from_parquet(store.uri, "v1", "a", source, **options, **OPTIONS)
    cluster = serve_version(start_cluster, "v1")
    path = tmp_path / "changes.parquet"
    pq.write_table(pa.table(columns | {"price": [None, 3], "stock": [None, "no"]}), path)
    write_source(cluster, path, vector_column=None, **options)
    assert get_prices(cluster) == {"a": 1.5, "b": 3}
    assert (list_ids(cluster, "stock=yes"), list_ids(cluster, "stock=no")) == (["a"], ["b"])
    flags = ["--vector-column=", "--attribute-column=price", "--prefixed-tag-column=stock"]
    result = run_parquet_write(cluster, "--source", path, "--clear-missing", *flags)
    assert "wrote 2 changes" in result.stdout, result.stderr
    assert get_prices(cluster) == {"a": None, "b": 3}
    assert (list_ids(cluster, "stock=yes"), list_ids(cluster, "stock=no")) == ([], ["b"])


def test_error_of_a_write_names_the_part_and_changes_nothing(store, start_cluster, tmp_path):
    source = write_parts(tmp_path / "all", {"price": [1.5, 2.5]})
    options = {"attribute_columns": ["price"]}
    parquet.build_version_from_parquet(store.uri, "v1", "a", source, **options, **OPTIONS)
    cluster = serve_version(start_cluster, "v1")
    source = write_parts(tmp_path / "changes", {"price": [7.0, 8.0]}, {"price": [1.0, np.inf]})
    with pytest.raises(lockstep.WriteError, match=r"part-1\.parquet: column 'price': row 1"):
        write_source(cluster, source, **options)
    assert get_prices(cluster) == {0: 1.5, 1: 2.5}


@pytest.mark.parametrize("ids", [[1, 2], ["a", "b"]])
def test_write_without_rows_applies_only_its_deletions(store, start_cluster, tmp_path, ids):
    source = write_parts(tmp_path / "all", {"id": ids, "price": [1.5, 2.5], "tags": ["a", "b"]})
    options = {"attribute_columns": ["price"], "tag_column": "tags"}
    parquet.build_version_from_parquet(store.uri, "v1", "a", source, **options, **OPTIONS)
    cluster = serve_version(start_cluster, "v1")
    empty_source = write_parts(tmp_path / "empty")
    options["probes"] = np.random.default_rng(0).standard_normal((8, 3))
    for _ in range(2):
        write_source(cluster, empty_source, **options)
        assert get_prices(cluster) == {ids[0]: 1.5, ids[1]: 2.5}
        (empty_source / "part-empty.parquet").unlink(missing_ok=True)
    write_source(cluster, empty_source, delete_ids=ids[:1], **options)
    assert get_prices(cluster) == {ids[1]: 2.5}


def run_parquet_write(cluster, *arguments):
    return run_parquet("--write", f"--cluster={cluster.cluster_file}", "--space=a", *arguments)


def test_write_without_rows_applies_the_deletions_of_a_config_file(tmp_path, store, start_cluster):
    source = write_parts(tmp_path / "all", {"id": [1, 2]})
    parquet.build_version_from_parquet(store.uri, "v1", "a", source, binary=BINARY)
    cluster = serve_version(start_cluster, "v1")
    np.save(tmp_path / "sold.npy", [1])
    (tmp_path / "job.toml").write_text(f'delete-ids = "{tmp_path}/sold.npy"')
    source = write_parts(tmp_path / "empty")
    result = run_parquet_write(cluster, "--source", source, f"--config={tmp_path}/job.toml")
    assert list_ids(cluster) == [2], result.stderr
    result = run_parquet_write(cluster, "--source", write_parts(tmp_path / "new", {"id": [3, 4]}))
    assert list_ids(cluster) == [2, 3, 4], result.stderr


@pytest.mark.parametrize("prefixed_columns", [[], ["stock"]])
def test_only_tag_column_of_the_base_is_not_erased(
    store, start_cluster, tmp_path, prefixed_columns
):
    columns = {"category": ["bags"] * 2, "promotion": ["sale"] * 2, "stock": [True] * 2}
    source = write_parts(tmp_path / "base", columns)

    def build_version(name, source, **options):
        parquet.build_version_from_parquet(store.uri, name, "a", source, **options, **OPTIONS)

    build_version("v1", source, tag_column="category", prefixed_tag_columns=prefixed_columns)
    with pytest.raises(lockstep.BuildError, match=r"--tag-field \*category"):
        build_version("v2", source, base="v1", refresh_shards=[0, 1], prefixed_tag_columns="stock")
    cluster = serve_version(start_cluster, "v1")
    with pytest.raises(lockstep.WriteError, match=r"--tag-field \*category"):
        write_source(cluster, source, tag_column="promotion")
    write_source(cluster, source, prefixed_tag_columns=["stock"])
    assert list_ids(cluster, "bags", "stock=true") == [0, 1]
