import os

pytest_plugins = ["harness.fixtures", "harness.python_clients"]


def restrict_worker_cores():
    """Confines an xdist worker and its children to TEST_WORKER_CORE_COUNT cores, if that is set.

    Lockstep, etcd and NumPy otherwise start a thread per core in each worker, and most spin.
    """
    if not {"TEST_WORKER_CORE_COUNT", "PYTEST_XDIST_WORKER"} <= os.environ.keys():
        return
    cores = sorted(os.sched_getaffinity(0))
    worker_index = int(os.environ["PYTEST_XDIST_WORKER"].removeprefix("gw"))
    first_index = worker_index * len(cores) // int(os.environ["PYTEST_XDIST_WORKER_COUNT"])
    indexes = range(first_index, first_index + int(os.environ["TEST_WORKER_CORE_COUNT"]))
    os.sched_setaffinity(0, {cores[index % len(cores)] for index in indexes})


restrict_worker_cores()
