"""The documented examples work with packages that are installed outside the checkout."""

import json
import os
import re
import shutil
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest
from google.protobuf import json_format
from harness import REPOSITORY, check_answer, find_tool, make_catalog, make_queries, run_lockstep
from harness.binary import BINARY
from harness.examples import join_examples, list_examples, prepare_binary, run_examples, run_script
from harness.search import convert_response
from lockstep.v1 import search_pb2

# The path and the anchor of a Markdown link without a scheme.
LINK_PATTERN = re.compile(r"\]\(([^):#\s]*)#?([^):\s]*)\)")
PIP_FLAGS = ["--no-build-isolation", "--no-index", "--no-cache-dir"]
REFERENCE_SETUP = """
export LOCKSTEP_STORE=store LOCKSTEP_CLUSTER=cluster/cluster.json LOCKSTEP_SHARDS=12
lockstep generate --output . --items 20000 --query-count 300
lockstep generate --output changed --items 20000 --change-seed 1 --only-shards 0-5
lockstep generate --output new --items 100 --first-row 20000
lockstep generate --output sold --items 10
lockstep generate --output probe --items 8 --first-row 30000
cp vectors.npy sample.npy
mv probe/vectors.npy probes.npy
mv new/vectors.npy changed.npy
mv new/ids.npy changed_ids.npy
mv sold/ids.npy sold_ids.npy
lockstep build --version v1 --space model-a --vectors vectors.npy
lockstep up --directory cluster --servers 3 &
until [ -f cluster/cluster.json ]; do sleep 0.2; done
lockstep rollout v1
"""


def run_program(*argv, **options):
    result = subprocess.run(argv, capture_output=True, text=True, timeout=300, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def install_client(directory, requirement):
    """Returns the bin directory of a new virtual environment that holds requirement."""
    run_program(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", directory)
    run_program(directory / "bin/python3", "-m", "pip", "install", *PIP_FLAGS, requirement)
    return directory / "bin"


@pytest.fixture
def client_source(tmp_path):
    """A copy, because building a wheel writes into the source directory."""
    ignored = shutil.ignore_patterns("build", "*.egg-info", "__pycache__")
    return shutil.copytree(REPOSITORY / "python", tmp_path / "source/python", ignore=ignored)


def assert_licenses_are_complete(release, wheel_path):
    licenses = release / "share/licenses"
    texts = [path.read_text(errors="replace") for path in licenses.rglob("*") if path.is_file()]
    for name in set(re.findall(r"/usr/share/common-licenses/([\w.-]*\w)", "".join(texts))):
        assert list(licenses.glob(f"common-licenses/{name}*")), name
    for pattern in ["libcli11*", "libeigen*", "nlohmann*", "etcd/etcd-server", "etcd/*bbolt*"]:
        assert list(licenses.glob(pattern)), pattern
    assert any(name.endswith("/LICENSE") for name in zipfile.ZipFile(wheel_path).namelist())


def test_pipeline_runs_on_the_release_archive_and_the_wheel(tmp_path):
    distribution = tmp_path / "dist"
    run_program(REPOSITORY / "scripts/package.sh", distribution)
    shutil.unpack_archive(next(distribution.glob("*.tar.gz")), tmp_path / "opt")
    release = tmp_path / "opt/lockstep"
    assert_licenses_are_complete(release, next(distribution.glob("*.whl")))
    assert_links_resolve((release / "share").rglob("*.md"))
    for program in ["etcdctl", "etcdutl"]:
        run_program(release / "libexec" / program, "version")
    client_directory = install_client(tmp_path / "venv", next(distribution.glob("*.whl")))
    shutil.rmtree(distribution)
    run_examples(
        "docs/operations/pipeline.md", tmp_path, [tmp_path / "opt/lockstep", client_directory]
    )
    shutil.rmtree(tmp_path / "opt")


def test_pipeline_runs_on_ivf(tmp_path, client_source):
    search_path = [
        prepare_binary(tmp_path, "ivf"),
        install_client(tmp_path / "venv", client_source),
    ]
    run_examples("docs/operations/pipeline.md", tmp_path, search_path)
    manifest = json.loads((tmp_path / "store/manifests/tuesday.json").read_text())
    assert manifest["index_type"] == "ivf"


@pytest.mark.parametrize("index", ["exact", "ivf"])
def test_reference_pages_run(tmp_path, index):
    """Runs their examples on the files and the version v1 that they presume, at a smaller size."""
    script = "".join(
        [
            REFERENCE_SETUP,
            join_examples("docs/reference/cli.md"),
            join_examples("docs/reference/bench.md").replace(
                "2000 --duration 30s", "20 --duration 1s"
            ),
            join_examples("docs/operations/building-versions.md").replace("45000000", "20000"),
            "lockstep space create model-a --dimension 128 --probes probes.npy\n",
            join_examples("docs/operations/writing.md"),
        ]
    )
    run_script(script, tmp_path, [prepare_binary(tmp_path, index)])


@pytest.mark.parametrize("index", ["exact", "ivf"])
def test_python_page_runs_on_an_install_from_a_git_url(
    tmp_path, client_source, start_cluster, index
):
    repository = client_source.parent
    identity = ["-c", "user.name=test", "-c", "user.email=test@example.com"]
    for arguments in [["init"], ["add", "."], [*identity, "commit", "--message=Add the client"]]:
        run_program("git", *arguments, cwd=repository)
    url = f"git+{repository.as_uri()}#subdirectory=python"
    python = install_client(tmp_path / "venv", url) / "python3"
    assert list((tmp_path / "venv").glob("lib/*/site-packages/lockstep/py.typed"))

    (tmp_path / "cluster").symlink_to(start_cluster().directory)
    script = "\n".join(code for _, code in list_examples("docs/reference/python.md"))
    run_program(
        python, "-c", script, cwd=tmp_path, env={"PATH": str(prepare_binary(tmp_path, index))}
    )


def test_aliases_page_runs(tmp_path, client_source):
    search_path = [BINARY.parent, install_client(tmp_path / "venv", client_source)]
    run_examples("docs/operations/aliases.md", tmp_path, search_path)


def test_security_page_runs(tmp_path):
    run_examples(
        "docs/operations/security.md", tmp_path, [BINARY.parent, Path(find_tool("grpcurl")).parent]
    )


def test_readme_serves_vectors(tmp_path, client_source):
    search_path = [
        prepare_binary(tmp_path, "ivf"),
        install_client(tmp_path / "venv", client_source),
    ]
    run_examples("README.md", tmp_path, search_path, heading="Serving your own vectors")


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def assert_links_resolve(pages):
    broken_links = []
    for page in pages:
        for path, anchor in LINK_PATTERN.findall(page.read_text()):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{page}: {path}#{anchor}")
    assert not broken_links, "\n".join(broken_links)


def test_relative_links_resolve():
    pages = list(REPOSITORY.glob("*.md"))
    for directory in ["deploy", "docs", "experiments", "journal", "scripts", "tests"]:
        pages += (REPOSITORY / directory).rglob("*.md")
    assert_links_resolve(pages)


def test_cli_page_names_every_command_and_only_existing_flags():
    page = (REPOSITORY / "docs/reference/cli.md").read_text()
    overview = run_lockstep("--help").stdout
    commands = re.findall(r"^  ([a-z][a-z-]+) ", overview, re.MULTILINE)
    assert [command for command in commands if f"`{command}`" not in page] == []
    help_text = overview + "".join(run_lockstep(command, "--help").stdout for command in commands)
    flag_pattern = re.compile(r"(?<![\w-])--[a-z][a-z-]*")
    assert set(flag_pattern.findall(page)) - set(flag_pattern.findall(help_text)) == set()


def test_curl_and_grpcurl_search_a_router(store, start_cluster):
    version = store.build_version("v1", make_catalog())
    cluster = start_cluster()
    cluster.run_command("rollout", "v1")
    router = cluster.routers[0]
    query = make_queries(1)[0]
    vectors = [{"space": "model-a", "values": query.tolist()}]
    body = json.dumps({"vectors": vectors, "k": 10, "timeout_ms": 10_000})
    grpcurl = [find_tool("grpcurl"), "-plaintext", "-d", body, router.grpc_address]
    assert "lockstep.v1.SearchService" in run_program(*grpcurl, "list")
    for argv in [
        ["curl", "--fail", "--data", body, f"http://{router.http_address}/v1/search"],
        [*grpcurl, "lockstep.v1.SearchService/Search"],
    ]:
        output = run_program(*argv, env=os.environ | {"no_proxy": "*"})
        response = json_format.Parse(output, search_pb2.SearchResponse())
        check_answer(convert_response(response), version, query, 10)


def test_generated_python_modules_match_the_protos(tmp_path):
    run_program(REPOSITORY / "scripts/generate_python_protos.sh", tmp_path)
    generated_files = list(tmp_path.glob("lockstep/v1/*"))
    assert generated_files
    for path in generated_files:
        committed_path = REPOSITORY / "python" / path.relative_to(tmp_path)
        assert committed_path.read_text() == path.read_text(), "run generate_python_protos.sh"
