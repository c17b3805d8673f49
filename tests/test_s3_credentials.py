"""Each source of S3 credentials. Every endpoint is a mock on loopback."""

import json
import signal
import time
from datetime import UTC, datetime, timedelta
from urllib.parse import parse_qs

import pytest
from harness import make_catalog, wait_until
from harness.mock_s3 import make_error, serve_http

ROLE_ARN = "arn:aws:iam::000000000000:role/search"
ROLE_PATH = "/latest/meta-data/iam/security-credentials/"


class Issuer:
    """Answers as STS, a container agent and an instance metadata service."""

    def __init__(self):
        self.lifetime = timedelta(hours=1)
        # By access key id.
        self.expiration_times = {}
        self.refused_count = 0
        self.session_names = []
        # The next responses.
        self.errors = []

    def issue_credentials(self):
        key = f"issued-{len(self.expiration_times)}"
        self.expiration_times[key] = datetime.now(UTC) + self.lifetime
        return {
            "AccessKeyId": key,
            "SecretAccessKey": "secret",
            "Token": f"token/{key}",
            "Expiration": self.expiration_times[key].isoformat(),
        }

    def handle_request(self, request):
        if self.errors:
            return self.errors.pop()
        has_session = request.headers["X-aws-ec2-metadata-token"] == "session"
        form = parse_qs(request.body.decode())
        if form.get("WebIdentityToken") == ["identity+/="] and form["RoleArn"] == [ROLE_ARN]:
            self.session_names += form["RoleSessionName"]
            fields = self.issue_credentials()
            fields["SessionToken"] = fields.pop("Token")
            text = "".join(f"<{name}>{value}</{name}>" for name, value in fields.items())
            action = form["Action"][0]
            for name in ["Credentials", f"{action}Result", f"{action}Response"]:
                text = f"<{name}>{text}</{name}>"
            return 200, text.encode()
        if (request.method, request.path) == ("PUT", "/latest/api/token"):
            return 200, b"session"
        if has_session and request.path == ROLE_PATH:
            return 200, b"search"
        if (has_session and request.path == ROLE_PATH + "search") or (
            request.path == "/container" and request.headers["Authorization"] == "identity+/="
        ):
            return 200, json.dumps(self.issue_credentials()).encode()
        return 403, b"<ErrorResponse><Error><Code>AccessDenied</Code></Error></ErrorResponse>"

    def check_s3_request(self, request):
        key = request.access_key_id
        has_token = request.headers["x-amz-security-token"] == f"token/{key}"
        if has_token and datetime.now(UTC) < self.expiration_times[key]:
            return None
        self.refused_count += 1
        return make_error(400, "ExpiredToken")


@pytest.fixture
def issuer(mock_s3, tmp_path):
    """Its attribute variables has the AWS_* variables of each source."""
    issuer = Issuer()
    mock_s3.intercept_request = issuer.check_s3_request
    token_path, config_path = tmp_path / "token", tmp_path / "config"
    token_path.write_text("identity+/=\n")
    with serve_http(issuer.handle_request) as url:
        config_path.write_text(
            f"[profile identity]\nrole_arn = {ROLE_ARN}\nweb_identity_token_file = {token_path}\n"
            f"role_session_name = indexer\nservices = local\nendpoint_url = {mock_s3.url}\n"
            f"[services local]\nsts =\n  endpoint_url = {url}\n"
            "[profile process]\ncredential_process = curl -s --noproxy '*' "
            f"-H 'Authorization: identity+/=' {url}/container\n"
            f"[profile assumed]\nrole_arn = {ROLE_ARN}\nsource_profile = process\n"
            "[profile login]\nlogin_session = arn:aws:iam::000000000000:user/admin\n"
            "[profile reader]\nrole_arn = arn:aws:iam::000000000000:role/reader\n"
        )
        profile = {"AWS_CONFIG_FILE": str(config_path)}
        issuer.variables = {
            "web identity": {
                "AWS_ENDPOINT_URL_STS": url,
                "AWS_ROLE_ARN": ROLE_ARN,
                "AWS_WEB_IDENTITY_TOKEN_FILE": str(token_path),
            },
            "identity profile": profile | {"AWS_PROFILE": "identity", "AWS_ENDPOINT_URL": ""},
            "process profile": profile | {"AWS_PROFILE": "process"},
            "container": {
                "AWS_CONTAINER_CREDENTIALS_FULL_URI": f"{url}/container",
                "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": str(token_path),
            },
            "instance": {"AWS_EC2_METADATA_SERVICE_ENDPOINT": url},
        }
        yield issuer


def test_each_source_signs_a_build_with_one_fetch(mock_s3, issuer):
    for fetch_count, (name, variables) in enumerate(issuer.variables.items(), start=1):
        mock_s3.make_store(**variables).build_version(name, make_catalog(100))
        assert len(issuer.expiration_times) == fetch_count
    assert issuer.refused_count == 0
    assert issuer.session_names == ["lockstep", "indexer"]


def test_keys_and_token_come_from_one_file(mock_s3, tmp_path):
    signers = set()
    mock_s3.intercept_request = lambda request: signers.add(
        (request.access_key_id, request.headers["x-amz-security-token"])
    )
    profile = "[default]\naws_access_key_id: {}\naws_secret_access_key: secret\n"
    (tmp_path / ".aws").mkdir()
    (tmp_path / ".aws/credentials").write_text(profile.format("permanent"))
    (tmp_path / "config").write_text(profile.format("temporary") + "aws_session_token: token\n")
    variables = {"AWS_SHARED_CREDENTIALS_FILE": "~/.aws/credentials", "AWS_CONFIG_FILE": "~/config"}
    mock_s3.make_store(HOME=str(tmp_path), **variables).build_version("v1", make_catalog(100))
    assert signers == {("permanent", None)}


@pytest.mark.parametrize(
    ("source", "code"),
    [
        ("web identity", "InvalidIdentityToken"),
        ("web identity", "ThrottlingException"),
        ("web identity", "RequestLimitExceeded"),
        ("container", "NotReady"),
    ],
)
def test_build_outlasts_a_temporary_error_of_the_issuer(mock_s3, issuer, source, code):
    body = f"<ErrorResponse><Error><Code>{code}</Code></Error></ErrorResponse>"
    issuer.errors.append((400, body.encode()))
    mock_s3.make_store(**issuer.variables[source]).build_version("v1", make_catalog(100))
    assert not issuer.errors


def test_errors_name_their_cause(mock_s3, issuer):
    profile = issuer.variables["process profile"]
    # The mock's own address, in a form that is not among the permitted ones.
    container_url = issuer.variables["container"]["AWS_CONTAINER_CREDENTIALS_FULL_URI"]
    unlisted_url = container_url.replace("//", "//user@")
    for source, changes, message in [
        ("instance", {"AWS_EC2_METADATA_DISABLED": "true"}, "requires AWS_ACCESS_KEY_ID"),
        ("web identity", {"AWS_ROLE_ARN": "other"}, "HTTP 403 AccessDenied"),
        ("web identity", {"AWS_WEB_IDENTITY_TOKEN_FILE": "/absent"}, "/absent"),
        ("process profile", {"AWS_PROFILE": "misspelt"}, "no such profile"),
        ("process profile", {"AWS_PROFILE": "assumed"}, "role_arn, which is not supported"),
        ("container", profile | {"AWS_PROFILE": "login"}, "login_session, which is not supported"),
        ("web identity", profile | {"AWS_PROFILE": "reader"}, "role/reader, but AWS_ROLE_ARN"),
        ("web identity", {"AWS_ROLE_ARN": ""}, "requires AWS_ROLE_ARN"),
        ("container", {"AWS_CONTAINER_CREDENTIALS_FULL_URI": unlisted_url}, "expected https://"),
    ]:
        store = mock_s3.make_store(**issuer.variables[source] | changes)
        assert message in store.run_build("v1", make_catalog(100), expected_status=1).stderr
    assert not issuer.expiration_times


def test_cluster_renews_credentials_before_they_expire(mock_s3, issuer, start_cluster):
    store = mock_s3.make_store(**issuer.variables["container"])
    store.build_version("v1", make_catalog())
    issuer.lifetime = timedelta(seconds=6)
    cluster = start_cluster(store=store)
    cluster.run_command("rollout", "v1")
    last_expiration_time = datetime.now(UTC) + issuer.lifetime

    def update_blocklist():
        cluster.run_command("blocklist", "add", time.monotonic_ns())
        return datetime.now(UTC) > last_expiration_time

    wait_until(update_blocklist, "the first credentials to expire", interval_s=0.5)
    assert issuer.refused_count == 0


def test_cluster_reads_a_rotated_file_when_its_key_is_refused(mock_s3, start_cluster, tmp_path):
    def rotate_key(key):
        path.write_text(f"[default]\r\naws_access_key_id={key}\r\naws_secret_access_key=s\r\n")
        mock_s3.intercept_request = lambda request: (
            request.access_key_id != key and make_error(403, "InvalidAccessKeyId")
        )

    path = tmp_path / "credentials"
    rotate_key("first")
    store = mock_s3.make_store(AWS_SHARED_CREDENTIALS_FILE=str(path))
    store.build_version("v1", make_catalog())
    store.build_version("v2", make_catalog(seed=1, space="model-b"))
    cluster = start_cluster(store=store)
    cluster.run_command("rollout", "v1")
    rotate_key("second")
    cluster.run_command("blocklist", "add", 7)
    cluster.run_command("rollout", "v2")
    assert cluster.get_status()["active"]["version"] == "v2"


def test_processes_exit_while_their_store_requests_hang(mock_s3, start_cluster):
    store = mock_s3.make_store()
    store.build_version("v1", make_catalog())
    segment_key = max(mock_s3.objects, key=lambda key: len(mock_s3.objects[key][0]))
    cluster = start_cluster(store=store, controllers=1, nodes=1, replicas=1, routers=1)
    hung_paths = []

    def send_slowly(request):
        hung_paths.append(request.path)
        # The chunks are too frequent for the stall timeout.
        return 503, [b" "] * 300

    mock_s3.intercept_request = lambda request: (
        request.path.endswith(segment_key)
        and "Range" not in request.headers
        and send_slowly(request)
    )
    with cluster.start_command("rollout", "v1") as rollout:
        try:
            wait_until(lambda: hung_paths, "the node's download")
        finally:
            rollout.kill()
    mock_s3.intercept_request = send_slowly
    wait_until(lambda: len(set(hung_paths)) > 1, "a request of the controller")
    processes = [*cluster.controllers, *cluster.nodes]
    for process in processes:
        process.send_signal(signal.SIGTERM)
    wait_until(lambda: not any(process.is_running() for process in processes), "the exits")
