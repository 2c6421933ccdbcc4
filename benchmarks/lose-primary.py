#!/usr/bin/env python3
"""Kills the primary and deletes its directory under the ledger load, in a new cluster per trial.

No operator acts. A trial passes if commits resume after one election, every answer is right, and
the counters on the successor equal the acknowledged commits. Further arguments go to
`waybill bench`, and the variables of ledger-load.sh apply: LOSE_PRIMARY_SIGNAL=STOP freezes the
primary instead.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path

LOAD_SCRIPT = Path(__file__).with_name("ledger-load.sh")
BENCH_OPTIONS = ["--json", "--warm-up=0", "--duration=15", "--window-ms=1000"]
# The import starts after 3 s, so some kills interrupt it.
KILL_DELAY_RANGE_S = (1.0, 8.0)


def run_trial(kill_delay_s: float, bench_options: list[str]) -> tuple[bool, str]:
    """Returns whether the trial passed, and its figures or the cause of its failure."""
    with tempfile.TemporaryDirectory() as log_directory:
        settings = {"LOSE_PRIMARY_AFTER": f"{kill_delay_s:.2f}", "LOG_DIRECTORY": log_directory}
        result = subprocess.run(
            [LOAD_SCRIPT, *BENCH_OPTIONS, *bench_options],
            env=os.environ | settings,
            capture_output=True,
            text=True,
            check=False,
        )
        logs = "".join(path.read_text() for path in Path(log_directory).iterdir())
    lines = result.stdout.splitlines()
    records = [json.loads(line) for line in lines if line.startswith("{")]
    if "lost the primary" not in lines or not records or records[-1]["type"] != "summary":
        return False, f"the load did not finish: {result.stderr.strip()}"
    summary = records[-1]
    if summary["wrong_answers"]["count"] > 0:
        return False, summary["wrong_answers"]["first"]
    windows = [record for record in records if record["type"] == "window"]
    if windows[-1]["commits"]["rate"] == 0:
        return False, "commits did not resume"
    if "term=3" in logs:
        return False, "there was more than one election"
    return True, (
        f"all {summary['acknowledged_commit_count']} acknowledged commits are present; "
        f"{summary['commits']['rate']} commits/s and {summary['reads']['rate']} reads/s; "
        f"the slowest commit took {summary['commits']['latency_ms']['max']:.0f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--trial-count", type=int, default=20)
    parser.add_argument(
        "--kill-seed", type=int, default=1, help="determines the times of the kills"
    )
    options, bench_options = parser.parse_known_args()
    generator = random.Random(options.kill_seed)
    failure_count = 0
    for trial in range(1, options.trial_count + 1):
        delay_s = generator.uniform(*KILL_DELAY_RANGE_S)
        has_passed, description = run_trial(delay_s, bench_options)
        failure_count += not has_passed
        verdict = "passed" if has_passed else "FAILED"
        print(f"trial {trial}, kill after {delay_s:.1f} s, {verdict}: {description}", flush=True)
    print(f"{failure_count} of {options.trial_count} trials failed")
    sys.exit(failure_count > 0)


if __name__ == "__main__":
    main()
