"""Documented responses and known deviations of S3 servers, from a mock."""

import base64
import contextlib
import hashlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import make_catalog
from harness.mock_s3 import make_error


def ignore_precondition(request):
    del request.headers["If-None-Match"]


def refuse_precondition(request):
    return "If-None-Match" in request.headers and make_error(501, "NotImplemented")


@pytest.mark.parametrize("deviation", [ignore_precondition, refuse_precondition])
def test_server_without_preconditions_is_refused_before_any_upload(mock_s3, deviation):
    mock_s3.intercept_request = deviation
    result = mock_s3.make_store().run_build("v1", make_catalog(100), expected_status=1)
    assert "does not honour If-None-Match" in result.stderr
    assert set(mock_s3.objects) <= {"precondition-probe"}


def test_one_of_two_builds_publishes_a_name(mock_s3):
    # Holds each write of the name until the other build writes it too, or has had time to.
    barrier = threading.Barrier(2, timeout=2)

    def intercept_request(request):
        if request.method == "PUT" and request.path.startswith("/bucket/manifests/"):
            with contextlib.suppress(threading.BrokenBarrierError):
                barrier.wait()

    def run_build(seed):
        return store.run_build("v1", make_catalog(100, seed=seed), expected_status=None)

    mock_s3.intercept_request = intercept_request
    store = mock_s3.make_store()
    with ThreadPoolExecutor() as executor:
        results = list(executor.map(run_build, [0, 1]))
    assert sorted(result.returncode for result in results) == [0, 1]
    assert "already exists" in results[0].stderr + results[1].stderr
    # The stored content is that of the build that succeeded.
    assert [run_build(seed).returncode for seed in (0, 1)] == [item.returncode for item in results]


def test_conditional_put_whose_response_was_lost_succeeds(mock_s3):
    def lose_response(request):
        key = request.path.removeprefix("/bucket/")
        if request.method != "PUT" or not key.startswith("manifests/") or key in mock_s3.objects:
            return None
        mock_s3.put_object(key, request.body)
        return make_error(504, "GatewayTimeout")

    mock_s3.intercept_request = lose_response
    store = mock_s3.make_store()
    assert "retrying" in store.run_build("v1", make_catalog(100)).stderr
    result = store.run_build("v1", make_catalog(100, seed=1), expected_status=1)
    assert "already exists" in result.stderr


@pytest.mark.parametrize("code", ["ThrottlingException", "KMS.ThrottlingException", "BadDigest"])
def test_transient_client_errors_are_retried(mock_s3, code):
    errors = [make_error(400, code)]
    mock_s3.intercept_request = lambda request: errors and errors.pop()
    mock_s3.make_store().build_version("v1", make_catalog(100))
    assert not errors


def test_wrong_region_names_the_right_one(mock_s3):
    redirect = make_error(301, "PermanentRedirect", x_amz_bucket_region="eu-north-1")
    mock_s3.intercept_request = lambda request: redirect
    result = mock_s3.make_store().run_build("v1", make_catalog(100), expected_status=1)
    assert "set AWS_REGION=eu-north-1" in result.stderr


def test_uploads_carry_the_checksum_that_object_lock_requires(mock_s3):
    def require_checksum(request):
        expected = base64.b64encode(hashlib.md5(request.body).digest()).decode()
        is_refused = request.method == "PUT" and request.headers["Content-MD5"] != expected
        return is_refused and make_error(400, "InvalidRequest")

    mock_s3.intercept_request = require_checksum
    mock_s3.make_store().build_version("v1", make_catalog(100))
    assert "manifests/v1.json" in mock_s3.objects


def test_gc_ignores_directory_markers_and_outlasts_throttling(mock_s3, start_cluster):
    for prefix in ["objects/", "builds/", "clusters/", "clusters/other/", "locks/", "manifests/"]:
        mock_s3.put_object(prefix, b"")
    store = mock_s3.make_store()
    for seed, name in enumerate(["unused", "v1"]):
        store.build_version(name, make_catalog(seed=seed))
    cluster = start_cluster(store=store)
    cluster.run_command("rollout", "v1")
    throttled_times = []

    def throttle_deletions(request):
        if request.method != "DELETE":
            return None
        throttled_times.append(time.monotonic())
        # Longer than the retry period of servers.
        return throttled_times[-1] - throttled_times[0] < 3 and make_error(503, "SlowDown")

    mock_s3.intercept_request = throttle_deletions
    arguments = ["gc", f"--store={store.uri}", "--min-age=0s"]
    result = cluster.run_command(*arguments, environment=store.environment)
    assert 'deleted version "unused"' in result.stdout
    assert [key for key in mock_s3.objects if key.startswith("locks/")] == ["locks/"]


@pytest.mark.slow
def test_build_waits_for_a_response_that_white_space_keeps_alive(mock_s3):
    """S3 answers a slow CompleteMultipartUpload in this way. The stall timeout is 10 s."""

    def answer_slowly(request):
        if request.method != "PUT" or not request.path.startswith("/bucket/manifests/"):
            return None
        mock_s3.put_object(request.path.removeprefix("/bucket/"), request.body)
        return 200, [b" "] * 11

    mock_s3.intercept_request = answer_slowly
    assert (
        "retrying"
        not in mock_s3.make_store().run_build("v1", make_catalog(100), retry_period="2s").stderr
    )


def test_build_fails_when_a_response_stalls(mock_s3):
    has_ended = threading.Event()
    mock_s3.intercept_request = lambda request: has_ended.wait(170) and None
    result = mock_s3.make_store().run_build(
        "v1", make_catalog(100), expected_status=1, retry_period="0s"
    )
    has_ended.set()
    assert "no byte was transferred for 10s" in result.stderr
