"""Runs clusters under load, rollouts and faults, and checks the record against the promises.

    scenarios.toml     which faults meet which rollout phases on which cluster
    runner.py          runs one scenario and writes its record
    network.py, deployment.py, injection.py, pressure.py     hosts, servers and faults
    dataset.py, workload.py, recorder.py        versions, admin commands and clients
    write_plan.py, writer.py                    the writes, and their client
    catalog_fields.py, catalog_client.py        filters, attributes and string ids
    record.py, reference.py, *_checks.py        the checks, which read only the record

README.md lists the checks and the commands.
"""
