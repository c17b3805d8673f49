#!/usr/bin/python3
"""Compares ways to place 48 x 3 replicas on 24 hosts of unequal speed.

A linear program divides the queries optimally, so each capacity is an upper bound for a router.
Capacities are relative to 24 hosts of speed 1 with three replicas. See journal/slow-hosts.md.
"""

import itertools
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

SET_COUNT, MIRROR_COUNT = 8, 3
TRIAL_COUNT = 200
TOLERANCE = 1e-9
# A sub-query for six shards in one merged list costs 1.
SUB_QUERY_COST, LIST_COST, SHARD_COST = 0.15, 0.15, 0.7 / 6

# By set and zone.
Speeds = NDArray[np.float64]
# The cost of one query's shards of one set, by host.
Cover = dict[tuple[int, int], float]


def get_cost(*list_sizes: int) -> float:
    return SUB_QUERY_COST + sum(LIST_COST + size * SHARD_COST for size in list_sizes)


def maximize_last_variable(constraints: NDArray[np.float64], limits: NDArray[np.float64]) -> float:
    """Runs the simplex method with Bland's rule on constraints @ x <= limits, with x >= 0."""
    row_count, column_count = constraints.shape
    tableau = np.zeros((row_count + 1, column_count + row_count + 1))
    tableau[:-1] = np.column_stack([constraints, np.eye(row_count), limits])
    tableau[-1, column_count - 1] = -1
    basis = np.arange(row_count) + column_count
    while (columns := np.flatnonzero(tableau[-1, :-1] < -TOLERANCE)).size > 0:
        column = tableau[:, columns[0]].copy()
        rows = np.flatnonzero(column[:-1] > TOLERANCE)
        row = rows[np.lexsort((basis[rows], np.round(tableau[rows, -1] / column[rows], 9)))[0]]
        pivot_row = tableau[row] / column[row]
        tableau -= np.outer(column, pivot_row)
        tableau[row], basis[row] = pivot_row, columns[0]
    return float(tableau[-1, -1])


def solve_capacity(speeds: Speeds, covers_by_set: list[list[Cover]]) -> float:
    covers = [(index, cover) for index, covers in enumerate(covers_by_set) for cover in covers]
    constraints = np.zeros((speeds.size + SET_COUNT, len(covers) + 1))
    constraints[speeds.size :, -1] = 1
    for column, (set_index, cover) in enumerate(covers):
        constraints[speeds.size + set_index, column] = -1
        for host, cost in cover.items():
            constraints[np.ravel_multi_index(host, speeds.shape), column] = cost
    limits = np.concatenate([speeds.ravel(), np.zeros(SET_COUNT)])
    return maximize_last_variable(constraints, limits) / MIRROR_COUNT


def list_mirror_covers() -> list[list[Cover]]:
    return [[{(index, zone): 1} for zone in range(MIRROR_COUNT)] for index in range(SET_COUNT)]


def exchange_hosts(measured: Speeds, speeds: Speeds) -> Speeds:
    """Returns `speeds` after exchanges within zones that even out the sums of `measured`."""
    measured, speeds = measured.copy(), speeds.copy()
    pairs = list(itertools.combinations(range(SET_COUNT), 2))
    for _, zone, (first, second) in itertools.product(range(3), range(MIRROR_COUNT), pairs):
        excess = measured[first].sum() - measured[second].sum()
        if abs(excess - 2 * (measured[first, zone] - measured[second, zone])) < abs(excess):
            for array in (measured, speeds):
                array[[first, second], zone] = array[[second, first], zone]
    return speeds


def measure_fixed_sets(measured: Speeds, speeds: Speeds) -> float:
    return solve_capacity(speeds, list_mirror_covers())


def measure_exchange(measured: Speeds, speeds: Speeds) -> float:
    return solve_capacity(exchange_hosts(measured, speeds), list_mirror_covers())


def measure_auxiliary_replicas(measured: Speeds, speeds: Speeds) -> float:
    """Each of the three slowest sets gets two shards on each of three hosts of the others."""
    order = [int(index) for index in np.argsort(measured.sum(axis=1))]
    covers = list_mirror_covers()
    for zone, set_index in enumerate(order[:3]):
        covers[set_index].append({(other, zone): get_cost(2) for other in order[-3:]})
    return solve_capacity(speeds, covers)


def measure_roles(speeds: Speeds, roles: NDArray[np.intp]) -> float:
    """`roles` has the zones with 6, 4 and 2 old shards. Returns the mean of both versions."""
    capacities = []
    for version_roles in (roles, roles[:, ::-1]):
        covers: list[list[Cover]] = []
        for index, zones in enumerate(version_roles):
            six, four, two = ((index, int(zone)) for zone in zones)
            covers.append(
                [
                    {six: get_cost(4, 2)},
                    {six: get_cost(4), two: get_cost(2)},
                    {six: get_cost(2), four: get_cost(4)},
                    {four: get_cost(4), two: get_cost(2)},
                ]
            )
        capacities.append(solve_capacity(speeds, covers))
    return float(np.mean(capacities))


def measure_roles_by_zone(measured: Speeds, speeds: Speeds) -> float:
    return measure_roles(speeds, np.tile(np.arange(MIRROR_COUNT), (SET_COUNT, 1)))


def measure_fastest_with_six(measured: Speeds, speeds: Speeds) -> float:
    return measure_roles(speeds, np.argsort(-measured))


def measure_slowest_with_four(measured: Speeds, speeds: Speeds) -> float:
    return measure_roles(speeds, np.argsort(-measured)[:, [0, 2, 1]])


def measure_even_roles(measured: Speeds, speeds: Speeds) -> float:
    """Each mirror keeps two of three pairs of shards, in two lists."""
    covers: list[list[Cover]] = [
        [
            {(index, first): get_cost(2, 2), (index, second): get_cost(2)}
            for first, second in itertools.permutations(range(MIRROR_COUNT), 2)
        ]
        for index in range(SET_COUNT)
    ]
    return solve_capacity(speeds, covers)


def measure_exchange_in_rollout(measured: Speeds, speeds: Speeds) -> float:
    return measure_roles_by_zone(measured, exchange_hosts(measured, speeds))


def draw_speeds(random: np.random.Generator, slow_count: int) -> Speeds:
    speeds = random.uniform(0.85, 1, SET_COUNT * MIRROR_COUNT)
    speeds[:slow_count] = random.uniform(0.3, 0.6, slow_count)
    return random.permutation(speeds).reshape(SET_COUNT, MIRROR_COUNT)


def draw_scenario(random: np.random.Generator, name: str) -> tuple[Speeds, Speeds]:
    """Returns the speeds that the placement knows, and those under which it serves."""
    speeds = draw_speeds(random, 0 if name == "equal" else 4)
    if name == "2 slow in a set":
        speeds = draw_speeds(random, 0)
        speeds[0, :2] = 0.4
    if name == "4 slow, 1 dead":
        speeds[0, 0] = 0
    return draw_speeds(random, 4) if name == "4 slow, moved" else speeds, speeds


def main() -> None:
    scenarios = ("equal", "4 slow", "2 slow in a set", "4 slow, 1 dead", "4 slow, moved")
    designs: dict[str, Callable[[Speeds, Speeds], float]] = {
        "Three replicas, fixed sets": measure_fixed_sets,
        "  exchanged hosts": measure_exchange,
        "  auxiliary replicas": measure_auxiliary_replicas,
        "Two replicas, roles by zone": measure_roles_by_zone,
        "  the fastest keeps six old shards": measure_fastest_with_six,
        "  the slowest keeps four": measure_slowest_with_four,
        "  each keeps four": measure_even_roles,
        "  exchanged hosts, before the rollout": measure_exchange_in_rollout,
    }
    print("| Mean capacity |", " | ".join(scenarios), "|")
    for design, measure_capacity in designs.items():
        means = []
        for scenario in scenarios:
            random = np.random.default_rng(1)
            trials = [draw_scenario(random, scenario) for _ in range(TRIAL_COUNT)]
            means.append(np.mean([measure_capacity(*trial) for trial in trials]))
        print(f"| {design} |", " | ".join(f"{mean:.2f}" for mean in means), "|", flush=True)


if __name__ == "__main__":
    main()
