"""Reads scenarios.toml, and draws a scenario's episodes from a seed."""

import tomllib
from dataclasses import dataclass, field
from pathlib import Path

from faults.workload import PHASES_BY_CHANGE, ROLLOUT_PHASES

PHASES = ["steady", *ROLLOUT_PHASES]
# A short fault ends before the lease of 4 s. A long one outlasts it and the controllers' timers.
SHORT_DURATION_S = (0.2, 3.0)
LONG_DURATION_S = (7.5, 9.5)
SHORT_FAULT_PROBABILITY = 0.25
# Phases that a command passes through: the longest delay from its start to the fault.
MAX_DELAY_S = {"staging": 0.6, "activating": 0.08, "retiring": 0.3}


@dataclass(frozen=True)
class Episode:
    """One fault in one phase of one change."""

    fault: str
    phase: str
    change: str
    duration_s: float
    # From the start of the fault to the operator's next command. Negative if that comes first.
    command_delay_s: float


@dataclass(frozen=True)
class Scenario:
    name: str
    # In the syntax that scenarios.toml describes.
    faults: list
    # Each node's index memory limit relative to its share of one version.
    memory_factor: float = 2.2
    # Each node's staging rate, in its shares of one version per second. The default makes staging
    # last long enough for a fault to hit it.
    staging_rate_factor: int = 4
    node_count: int = 6
    # From 4 on, at a memory_factor of 1.4, a rollout replaces whole copies.
    replicas: int = 3
    # Runs node_count servers in place of the nodes and the routers.
    uses_servers: bool = False
    # The second space has an alias of its own. Every fault must be "of two_aliases".
    has_two_aliases: bool = False
    router_thread_count: int = 2
    store: str = "directory"
    repair_grace_period: str = "2s"
    k: int = 50
    qps_per_client: int = 40
    # Fields of DatasetOptions.
    dataset: dict = field(default_factory=dict)
    long_form_only: bool = False

    def draw_episodes(self, random, every_phase):
        """Returns an episode for each fault, or for each fault and phase, in random order."""
        episodes = []
        for text in self.faults:
            # Each part has two words, and a sign separates it from the next.
            word_count = 3 * (text.count("+") + text.count(">")) + 2
            fault, words = " ".join(text.split()[:word_count]), text.split()[word_count:]
            settings = dict(zip(words[::2], words[1::2], strict=True))
            choices = ROLLOUT_PHASES if "of" in settings else PHASES
            phases = [settings["in"]] if "in" in settings else random.sample(choices, len(choices))
            for phase in phases if every_phase else phases[:1]:
                episodes.append(draw_episode(fault, phase, settings, random))
        return random.sample(episodes, len(episodes))


def draw_episode(fault, phase, settings, random):
    changes = [change for change, phases in PHASES_BY_CHANGE.items() if phase in phases]
    change = settings.get("of") or random.choice(changes)
    is_short = random.random() < SHORT_FAULT_PROBABILITY
    duration_s = random.uniform(*(SHORT_DURATION_S if is_short else LONG_DURATION_S))
    duration_s = float(settings.get("for", duration_s))
    if "command_after" in settings:
        command_delay_s = float(settings["command_after"])
    elif phase in MAX_DELAY_S:
        command_delay_s = -random.uniform(0, MAX_DELAY_S[phase])
    else:
        command_delay_s = random.uniform(0, duration_s + 1)
    return Episode(fault, phase, change, round(duration_s, 3), round(command_delay_s, 3))


def read_scenarios():
    tables = tomllib.loads(Path(__file__).with_name("scenarios.toml").read_text())
    return {name: Scenario(name, **table) for name, table in tables.items()}
