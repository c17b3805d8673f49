"""Copies of a store by the tools that operators use."""

import itertools
import os
import subprocess
from urllib.parse import quote, urlencode
from xml.etree import ElementTree

# The seeded tests of backups run one history by default.
SEED_COUNT = int(os.environ.get("LOCKSTEP_RESTORE_SEED_COUNT", "1"))
COPY_COMMANDS = {
    "cp -a": 'cp -a "$0/$2" "$1/$(dirname "$2")"',
    "cp -r": 'cp -r "$0/$2" "$1/$(dirname "$2")"',
    # Status 1 says that a directory has changed while it was read.
    "tar": '(tar -C "$0" -c "$2"; [ $? -le 1 ]) | tar -C "$1" -x',
}


def copy_paths(command_name, source, target, paths):
    """Copies those of paths that exist, from one directory to another."""
    for path in filter(lambda path: (source / path).exists(), paths):
        (target / path).parent.mkdir(parents=True, exist_ok=True)
        argv = ["bash", "-o", "pipefail", "-c", COPY_COMMANDS[command_name]]
        subprocess.run([*argv, source, target, path], check=True)


def list_keys(directory):
    paths = directory.glob("*/**/[!.]*")
    return sorted(str(path.relative_to(directory)) for path in paths if path.is_file())


def run_s3_requests(s3_store, requests):
    """Runs curl with the arguments of each of requests, and returns its output."""
    if not requests:
        return b""
    argv = ["curl", "--silent", "--fail", "--fail-early", "--aws-sigv4", "aws:amz:us-east-1:s3"]
    argv += ["--user", "{AWS_ACCESS_KEY_ID}:{AWS_SECRET_ACCESS_KEY}".format(**s3_store.environment)]
    argv += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--create-dirs"]
    return subprocess.run(
        [*argv, *itertools.chain(*requests)], check=True, capture_output=True
    ).stdout


def get_object_url(s3_store, key):
    return f"{s3_store.uri.replace('s3:/', s3_store.environment['AWS_ENDPOINT_URL'])}/{quote(key)}"


def list_s3_keys(s3_store):
    bucket, prefix = s3_store.uri.removeprefix("s3://").split("/", 1)
    keys = []
    while True:
        start_key = f"{prefix}/{keys[-1] if keys else ''}"
        query = urlencode({"list-type": 2, "prefix": f"{prefix}/", "start-after": start_key})
        url = f"{s3_store.environment['AWS_ENDPOINT_URL']}/{bucket}?{query}"
        page = ElementTree.fromstring(run_s3_requests(s3_store, [[url]]))
        keys += [key.text.removeprefix(f"{prefix}/") for key in page.findall(".//{*}Key")]
        if page.findtext("{*}IsTruncated") != "true":
            return [key for key in keys if not key.endswith("write-probe")]


def upload_objects(directory, keys, s3_store):
    requests = [["--upload-file", directory / key, get_object_url(s3_store, key)] for key in keys]
    run_s3_requests(s3_store, requests)


def download_objects(s3_store, keys, directory):
    requests = [["--output", directory / key, get_object_url(s3_store, key)] for key in keys]
    run_s3_requests(s3_store, requests)


def delete_objects(s3_store, keys):
    run_s3_requests(
        s3_store, [["--request", "DELETE", get_object_url(s3_store, key)] for key in keys]
    )
