# shellcheck shell=bash
# Downloads packages of another Debian release without changing the host's apt state. Source it.

# Debian 12's own etcd is 3.4, which is no longer maintained. Debian 13's runs on Debian 12.
ETCD_RELEASE=trixie

# Writes the index of $ETCD_RELEASE, from the host's Debian mirror, into the current directory.
fetch_release_index() {
  local mirror
  # shellcheck disable=SC2016
  mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI) $(RELEASE)' |
    awk '!found && $2 ~ /^(bookworm|oldstable)$/ { print $1; found = 1 }')
  [[ -n $mirror ]] || { echo "apt has no source for Debian 12" >&2 && return 1; }
  echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $ETCD_RELEASE main" \
    >sources.list
  mkdir -p lists/partial
  run_release_apt apt-get -qq update
}

# Runs apt-get or apt-cache on the index in the current directory.
run_release_apt() {
  "$1" -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=- \
    -o "Dir::State::Lists=$PWD/lists" -o Dir::State::Status=/dev/null -o "Dir::Cache=$PWD" \
    -o "APT::Sandbox::User=$(id -un)" "${@:2}"
}

# Prints the smallest binary package of each Go library that is linked into the given packages.
list_linked_packages() {
  run_release_apt apt-cache show "$@" | sed -n 's/^Static-Built-Using://p' | tr , '\n' |
    awk '{ print $1 }' >linked-sources
  run_release_apt apt-cache dumpavail | awk '
    NR == FNR { is_linked[$1]; next }
    $1 == "Package:" { package = source = $2 }
    $1 == "Source:" { source = $2 }
    $1 == "Size:" && source in is_linked && (!(source in size) || $2 < size[source]) {
      size[source] = $2; smallest[source] = package
    }
    END { for (source in smallest) print smallest[source] }' linked-sources -
}

# Puts etcd's programs into TOOLS_DIRECTORY/bin, and the copyright files of all that they contain
# into TOOLS_DIRECTORY/etcd-licenses. Runs in an empty directory.
download_etcd() {
  local tools_directory=$1 archive packages=(etcd-server etcd-client)
  fetch_release_index
  mapfile -t -O 2 packages < <(list_linked_packages "${packages[@]}")
  run_release_apt apt-get -qq download "${packages[@]}"
  mkdir content licenses
  for archive in ./*.deb; do dpkg -x "$archive" content; done
  find content/usr/share/doc -mindepth 2 -maxdepth 2 -name copyright -type f -printf '%h\n' |
    while read -r directory; do cp "$directory/copyright" "licenses/${directory##*/}"; done
  mv content/usr/bin/{etcd,etcdctl,etcdutl} "$tools_directory/bin/"
  mv licenses "$tools_directory/etcd-licenses"
}
