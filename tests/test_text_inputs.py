"""Numbers, tags, ids and config files as users type and export them."""

import json

import numpy as np
import pytest
from harness import make_catalog, make_queries
from harness.binary import run_lockstep

TAG_LINES = [
    "toys",
    "toys, recalled",
    "\ufeffrecalled\r",
    "recalled\u200b,\u00a0toys",
    "cafe\u0301",
    '"Smith, Jones",15" screen',
    '"""new""",[sale]',
    "\u2764",
    "\u2764\ufe0f",
    *[""] * 11,
]


@pytest.fixture(scope="module")
def cluster(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster(nodes=3)
    tags = tmp_path_factory.mktemp("input") / "tags.txt"
    tags.write_bytes("".join(line + "\n" for line in TAG_LINES).encode())
    cluster.store.build_version("v1", make_catalog(len(TAG_LINES)), tags=tags)
    cluster.run_command("rollout", "v1")
    return cluster


def search_ids(cluster, *flags):
    answer = json.loads(cluster.run_command("search", "--item-id=019", "--json", *flags).stdout)
    return sorted(map(int, answer["ids"]))


@pytest.mark.parametrize(
    ("text", "expected_ids"),
    [
        ("expired, recalled", [1, 2, 3]),
        ("toys\u00a0", [0, 1, 3]),
        ("café", [4]),
        ('"Smith, Jones"', [5]),
        ('15" screen', [5]),
        ('"""new"""', [6]),
        ("[sale]", [6]),
        ("\u2764", [7]),
        ("\u2764\ufe0f", [8]),
    ],
)
def test_tag_flags_match_the_tag_file(cluster, text, expected_ids):
    assert search_ids(cluster, "--any-of", text) == expected_ids


def test_router_normalizes_the_tags_of_a_filter(cluster):
    tag_filter = {"all_of": [" toys"], "none_of": ["\u200erecalled\n"]}
    assert cluster.search(make_queries(1)[0], filter=tag_filter).ids == [0]


def test_leading_zeros_are_decimal(cluster):
    assert set(range(19)) - set(search_ids(cluster, "--exclude-ids", "0010,\u200e09")) == {9, 10}
    assert len(search_ids(cluster, "--k", "010")) == 10


@pytest.mark.parametrize(
    "flag",
    [
        "--min-epoch=-1",
        f"--min-epoch={2**64}",
        "--k=0x10",
        "--limit=1e3",
        "--none-of= , ",
        "--allow-partial=",
        "--allow-partial=1h",
    ],
)
def test_malformed_value_is_a_usage_error(cluster, flag):
    result = cluster.run_command("search", "--item-id=1", flag, expected_status=2)
    assert flag.split("=")[0] in result.stderr


def test_item_search_checks_the_space(cluster):
    assert len(search_ids(cluster, "--space=model-a")) == 19
    result = cluster.run_command("search", "--item-id=1", "--space=model-b", expected_status=1)
    assert "model-b" in result.stderr and result.stdout == ""


def test_blocklist_file_may_have_byte_order_marks(cluster, tmp_path):
    (tmp_path / "ids.csv").write_bytes("\ufeff1001\r\n\ufeff01002\u00a0\r\n".encode())
    cluster.run_command("blocklist", "add", "--file", tmp_path / "ids.csv")
    assert cluster.run_command("blocklist", "list").stdout.split() == ["1001", "1002"]
    result = cluster.run_command("blocklist", "add", "--file=/dev/zero", expected_status=1)
    assert "(line 1): the line has more than" in result.stderr


def run_text_build(directory, text, *flags, expected_status=0):
    """Builds the version "v1", which can be published again only with the same content."""
    np.save(directory / "vectors.npy", make_queries(4))
    (directory / "rows.txt").write_bytes(text.encode())
    flags += ("--store=store", "--version=v1", "--space=a", "--shards=1", "--vectors=vectors.npy")
    return run_lockstep("build", *flags, cwd=directory, expected_status=expected_status).stderr


@pytest.mark.parametrize(("separator", "name"), [(";", ";"), ("|", "|"), ("\t", "tab")])
def test_other_tag_separator_must_be_declared(tmp_path, separator, name):
    text = "\nshoes,country=de\nbags,country=fr\nhats,country=de\n"
    other_text = text.replace(",", separator)
    error = run_text_build(tmp_path, other_text, "--tags=rows.txt", expected_status=1)
    assert "rows.txt: row 1 (line 2)" in error
    assert f"--tag-separator {name}" in error.replace("'", "")
    run_text_build(tmp_path, other_text, "--tags=rows.txt", f"--tag-separator={name}")
    run_text_build(tmp_path, text, "--tags=rows.txt")


def test_declared_comma_keeps_a_semicolon_in_its_tag(tmp_path):
    run_text_build(tmp_path, "a;b\n" * 4, "--tags=rows.txt", "--tag-separator=,")
    run_text_build(tmp_path, "a;b,\n" * 4, "--tags=rows.txt")
    for separator in ["", ";;", "a", "=", '"']:
        flags = ["--tags=rows.txt", "--tag-separator", separator]
        assert "--tag-separator" in run_text_build(tmp_path, "a\n" * 4, *flags, expected_status=2)


@pytest.mark.parametrize("value", ["n/a", "1,250.0", "19,99"])
def test_one_irregular_price_does_not_make_the_column_strings(tmp_path, value):
    text = f"9.5\n12\n{value}\n7\n"
    error = run_text_build(tmp_path, text, "--attribute=price=rows.txt", expected_status=1)
    assert f'rows.txt: row 2 (line 3): "{value}"' in error
    assert "--attribute price:string=FILE" in error
    error = run_text_build(tmp_path, text, "--attribute=price:float64=rows.txt", expected_status=1)
    assert "rows.txt: row 2" in error and "line 3" in error
    run_text_build(tmp_path, text, "--attribute=price:string=rows.txt")


def test_write_refuses_the_same_files(cluster, tmp_path):
    np.save(tmp_path / "ids.npy", np.arange(2))
    (tmp_path / "tags.txt").write_text("shoes;country=de\nbags;country=fr\n")
    flags = ["--ids", tmp_path / "ids.npy", "--tags", tmp_path / "tags.txt"]
    error = cluster.run_command("write", *flags, expected_status=1).stderr
    assert "tags.txt: row 0 (line 1)" in error and "--tag-separator ';'" in error


@pytest.mark.parametrize(
    ("text", "expected_version", "expected_shard_count"),
    [
        ('version = "a\\u00e9\\\\b"\nshards = 1_0', "aé\\b", 10),
        ("version = 'a\\b'\n[build]\nshards = 0x10", "a\\b", 16),
        ('version = """\nv1"""\nbuild.shards = 2', "v1", 2),
        ("version = 1.10\nshards = 2", "1.10", 2),
        ("version = 2027-01-08\nshards = 2", "2027-01-08", 2),
        ("; INI\nversion = it's\\new ; comment\nshards = 010", "it's\\new", 10),
    ],
)
def test_config_values(tmp_path, text, expected_version, expected_shard_count):
    np.save(tmp_path / "vectors.npy", make_queries(20))
    (tmp_path / "config").write_bytes(text.encode())
    flags = ["--config=config", "--store=store", "--space=a", "--vectors=vectors.npy"]
    output = run_lockstep("build", *flags, cwd=tmp_path).stdout
    assert f'version "{expected_version}"' in output and f" {expected_shard_count} shards" in output


@pytest.mark.parametrize("value", ["", '""', "' '", "# unset"])
def test_empty_boolean_in_a_config_file_is_refused(tmp_path, value):
    (tmp_path / "config").write_text(f"accept-content-change = {value}\n")
    result = run_lockstep("rollout", "v1", "--config=config", cwd=tmp_path, expected_status=2)
    assert "accept-content-change" in result.stderr and "true or false" in result.stderr


@pytest.mark.parametrize(
    ("name", "dtype"),
    [
        ("a.bin", "<f4"),
        ("a.fbin.crop_nb_20", "<f4"),
        ("a.u8bin", "u1"),
        ("a.i8bin", "i1"),
        ("a.bvecs", "u1"),
    ],
)
def test_benchmark_vector_formats_equal_npy(tmp_path, name, dtype):
    vectors = np.arange(80, 240).reshape(20, 8).astype(dtype)
    np.save(tmp_path / "a.npy", vectors)
    if name.endswith("vecs"):
        content = b"".join(np.int32(8).tobytes() + row.tobytes() for row in vectors)
    else:
        content = np.array(vectors.shape, "<u4").tobytes() + vectors.tobytes()
    (tmp_path / name).write_bytes(content)
    # A version name can be published again only with the same content.
    for path in ("a.npy", name):
        flags = ["--store=store", "--version=v1", "--space=a", "--shards=2", f"--vectors={path}"]
        assert "20 items of dimension 8" in run_lockstep("build", *flags, cwd=tmp_path).stdout
