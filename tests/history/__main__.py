"""Records a history unless the directory has one, checks it, and exits with 1 for a violation."""

import pickle
import sys

from history.checks import check_record
from history.runner import parse_settings, record_history

settings = parse_settings()
record_path = settings.directory / "record.pickle"
if not record_path.exists():
    record_history(settings)
report = check_record(pickle.loads(record_path.read_bytes()))
print(report.format_text())
sys.exit(1 if report.violations else 0)
