"""The scenario's settings, and the roles and ports of its hosts."""

import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Settings = dict[str, Any]

PROVISIONED_ROLES = ("etcd", "controller", "router", "node", "server")
ROLES = ("store", *PROVISIONED_ROLES, "build", "load", "operator")
ROUTER_ROLES = ("router", "server")
NODE_ROLES = ("node", "server")
# Each role of each host has its own ports, so that hosts can share an address.
MAIN_PORT, HTTP_PORT, INTERNAL_PORT, PROBE_PORT = range(4)
PORTS_PER_ROLE = 4
PORTS_PER_HOST = 24
WINDOW_SECONDS = 5
# The default of `generate`.
DIMENSION = 128


@dataclass(frozen=True)
class Version:
    name: str
    space: str
    space_seed: int
    change_seed: int = 0


INITIAL = Version("initial", "model-a", space_seed=1)
REFRESH = Version("refresh", "model-a", space_seed=1, change_seed=1)
NEW_SPACE = Version("new-space", "model-b", space_seed=2)


def read_settings(paths: list[Path], overrides: list[str]) -> Settings:
    """Merges TOML files and then TOML assignments. A later list replaces an earlier one."""
    settings: Settings = {}
    for text in [path.read_text() for path in paths] + overrides:
        for key, value in tomllib.loads(text).items():
            if isinstance(value, dict) and key in settings:
                if unknown_keys := value.keys() - settings[key].keys():
                    raise ValueError(f"[{key}] has no key {min(unknown_keys)}")
                value = settings[key] | value
            settings[key] = value
    return settings


@dataclass(frozen=True)
class Host:
    index: int
    name: str
    roles: list[str]
    thread_counts: dict[str, int]
    first_port: int

    def find_role(self, *roles: str) -> str | None:
        return next((role for role in roles if role in self.roles), None)

    def get_port(self, role: str, offset: int = MAIN_PORT) -> int:
        return self.first_port + ROLES.index(role) * PORTS_PER_ROLE + offset

    def get_address(self, role: str, offset: int = MAIN_PORT) -> str:
        return f"{self.name}:{self.get_port(role, offset)}"


def count_hosts(settings: Settings) -> int:
    return sum(group["count"] for group in settings["hosts"])


def count_provisioned_cores(settings: Settings) -> int:
    """A router beside a load generator is confined to as many cores as it has threads."""
    return sum(
        group["count"]
        * (
            group["threads"]["router"]
            if {"router", "load"} <= {*group["roles"]}
            else group["cores"]
        )
        for group in settings["hosts"]
        if set(group["roles"]) & set(PROVISIONED_ROLES)
    )


def assign_roles(settings: Settings, names: list[str], first_port: int) -> list[Host]:
    groups = [group for group in settings["hosts"] for _ in range(group["count"])]
    if len(groups) != len(names):
        raise ValueError(f"the scenario has {len(groups)} hosts, but --hosts has {len(names)}")
    if unknown_roles := {role for group in groups for role in group["roles"]} - set(ROLES):
        raise ValueError(f"{min(unknown_roles)} is not one of the roles {', '.join(ROLES)}")
    return [
        Host(
            index,
            name,
            group["roles"],
            group.get("threads", {}),
            first_port + index * PORTS_PER_HOST,
        )
        for index, (name, group) in enumerate(zip(names, groups, strict=True))
    ]
