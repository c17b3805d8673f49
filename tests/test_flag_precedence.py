"""The source of higher precedence chooses the cluster, whichever flag it uses."""

import pytest
from harness import run_lockstep

# Neither value is valid, so the error names the one that the command used.
VALUES = {"cluster": "missing-cluster-file", "controller-addresses": "address-without-port"}
SOURCES = ["config", "variable", "command line"]


def run_status(directory, sources_by_flag):
    arguments, environment, lines = ["--config=config"], {}, []
    for flag, source in sources_by_flag.items():
        if source == "config":
            lines.append(f"{flag} = {VALUES[flag]}\n")
        elif source == "variable":
            environment["LOCKSTEP_" + flag.upper().replace("-", "_")] = VALUES[flag]
        else:
            arguments.append(f"--{flag}={VALUES[flag]}")
    (directory / "config").write_text("".join(lines))
    options = {"environment": environment, "cwd": directory, "expected_status": 1}
    return run_lockstep("status", *arguments, **options).stderr


@pytest.mark.parametrize("cluster_source", SOURCES)
@pytest.mark.parametrize("addresses_source", SOURCES)
def test_cluster_file_precedes_addresses_of_a_lower_source(
    tmp_path, cluster_source, addresses_source
):
    sources = {"cluster": cluster_source, "controller-addresses": addresses_source}
    uses_file = SOURCES.index(cluster_source) > SOURCES.index(addresses_source)
    assert VALUES["cluster" if uses_file else "controller-addresses"] in run_status(
        tmp_path, sources
    )


def test_variable_names_the_config_file(tmp_path):
    for name in ["first", "second"]:
        (tmp_path / name).write_text(f"cluster = from-{name}\n")

    def get_error(variable, *flags, expected_status=1):
        # An empty variable does not cancel the value in the file.
        environment = {"LOCKSTEP_CONFIG": variable, "LOCKSTEP_CLUSTER": ""}
        options = {"environment": environment, "cwd": tmp_path, "expected_status": expected_status}
        return run_lockstep("status", *flags, **options).stderr

    assert "from-first" in get_error("first")
    assert "from-second" in get_error("first", "--config=second")
    assert "third" in get_error("third", expected_status=2)
