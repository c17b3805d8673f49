#!/usr/bin/env bash
# Builds the container image, and runs the Helm chart from it under Kubernetes' control plane, with
# pods in network namespaces. Needs root and micromamba. Run scripts/test.sh first, for its tools.
set -euo pipefail
cd "$(dirname "$0")/.."
directory=$PWD/build/kubernetes
mkdir -p "$directory"
hash buildah debootstrap 2>/dev/null ||
  apt-get -qq install -y --no-install-recommends buildah debootstrap
[[ -d $directory/tools ]] ||
  micromamba create -y -p "$directory/tools" -c conda-forge --override-channels \
    kubernetes-client kubernetes-helm kubernetes-server >/dev/null
export PATH=$directory/tools/bin:$PWD/.tools/bin:$PATH

run_buildah() {
  BUILDAH_ISOLATION=chroot buildah --root "$directory/images" --storage-driver vfs "$@"
}

# The base image comes from the Debian mirror, so that no container registry is needed.
[[ -d $directory/base ]] || debootstrap --variant=minbase bookworm "$directory/base" >/dev/null
rm -rf "$directory/images"
container=$(run_buildah from scratch)
run_buildah copy --quiet "$container" "$directory/base" /
run_buildah commit --quiet --rm "$container" localhost/debian
scripts/package.sh
run_buildah build --quiet --pull-never --build-arg BASE_IMAGE=localhost/debian \
  -f deploy/Containerfile -t localhost/lockstep .
IMAGE_ROOT=$(run_buildah mount "$(run_buildah from --pull-never localhost/lockstep)")
IMAGE_CONFIG=$(run_buildah inspect --type image localhost/lockstep | jq -c .OCIv1.config)
export IMAGE_ROOT IMAGE_CONFIG
unshare --net --mount /usr/bin/python3 -m pytest tests/kubernetes/rehearsal.py "$@"
