"""The pytest fixtures of all cluster tests."""

import contextlib
import itertools
import shutil

import pytest

from harness.catalog import make_catalog
from harness.cluster import Cluster
from harness.credentials import Credentials
from harness.mock_s3 import MockS3
from harness.servers import run_minio
from harness.store import Store

running_clusters = []


@contextlib.contextmanager
def manage_clusters(directory, default_store):
    """Yields start_cluster(store=default_store, **options of Cluster)."""
    cluster_numbers = itertools.count()
    with contextlib.ExitStack() as stack:

        def start_cluster(store=default_store, **options):
            cluster = Cluster(directory / f"cluster-{next(cluster_numbers)}", store, **options)
            # pytest keeps its temporary directories, and each etcd member preallocates 128 MB.
            stack.callback(shutil.rmtree, cluster.directory / "data", ignore_errors=True)
            stack.enter_context(cluster)
            running_clusters.append(cluster)
            stack.callback(running_clusters.remove, cluster)
            return cluster

        yield start_cluster


@pytest.fixture
def store(tmp_path):
    yield Store(tmp_path / "store")
    shutil.rmtree(tmp_path / "store", ignore_errors=True)


@pytest.fixture(scope="module")
def module_store(tmp_path_factory):
    directory = tmp_path_factory.mktemp("store")
    yield Store(directory)
    shutil.rmtree(directory, ignore_errors=True)


@pytest.fixture
def start_cluster(tmp_path, store):
    """Starts clusters, by default on the store fixture, that stop when the test ends."""
    with manage_clusters(tmp_path, store) as start:
        yield start


@pytest.fixture
def start_serving_cluster(store, start_cluster):
    """Like start_cluster, and completes the rollout of make_catalog() as version v1."""

    def start(**flags):
        store.build_version("v1", make_catalog())
        cluster = start_cluster(**flags)
        cluster.run_command("rollout", "v1", "--wait-for=complete")
        return cluster

    return start


@pytest.fixture(scope="module")
def start_module_cluster(tmp_path_factory):
    """Like start_cluster, for a module's tests together. Build versions with cluster.store."""
    directory = tmp_path_factory.mktemp("module")
    with manage_clusters(directory, Store(directory / "store")) as start:
        yield start
    shutil.rmtree(directory / "store", ignore_errors=True)


@pytest.fixture
def s3_store(tmp_path):
    """A Store on a MinIO server of its own."""
    with run_minio(tmp_path / "minio") as minio_store:
        yield minio_store


@pytest.fixture
def mock_s3():
    with MockS3() as server:
        yield server


@pytest.fixture
def browser(tmp_path):
    # The Python that tests only the client has no Selenium.
    from harness.browser import run_browser

    with run_browser(tmp_path) as driver:
        yield driver


@pytest.fixture(scope="session")
def credentials(tmp_path_factory):
    """start_cluster(credentials=credentials) runs a cluster with TLS and tokens."""
    return Credentials(tmp_path_factory.mktemp("credentials"))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport():
    """Adds the end of each process's log to the report of a failed test."""
    report = (yield).get_result()
    if report.failed:
        for cluster in running_clusters:
            report.sections.append((f"Logs of {cluster.directory}", cluster.format_log_tails()))
