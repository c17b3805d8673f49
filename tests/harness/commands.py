"""Shorthands for Cluster.run_command."""


def run_commands(cluster, *commands):
    for command in commands:
        cluster.run_command(*command.split())


def run_refused_command(cluster, *arguments):
    return cluster.run_command(*arguments, expected_status=1).stderr
