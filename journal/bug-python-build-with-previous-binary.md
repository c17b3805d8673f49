# The Python package with the previous release's binary stored ids in quotes

- **Found by:** a tester of the clients.
- **Symptom:** `build_version` succeeded, but added `"SKU-0"` beside `SKU-0` and deleted nothing.
- **Cause:** The package writes quoted CSV files, which 0.2.0 reads byte for byte.
- **Fix:** Each build first runs `lockstep --version`, and refuses a release before 0.3.0.
- **Cost:** One more process for each build. A host's package and binary are upgraded together.
- **Test:** `test_binary_that_would_keep_the_quotes_of_ids_is_refused`.
