pytest_plugins = ["harness.fixtures", "harness.python_clients"]
