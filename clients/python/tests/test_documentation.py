"""Runs the examples, the tutorial and the Python code of the manual."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import BINARY, REPOSITORY, Cluster

EXAMPLE_COMMANDS = {
    "go": ["go", "run", "./scan"],
    "node": ["node", "scan.js"],
    "python": [sys.executable, "scan.py"],
}
COMMAND_PATTERN = re.compile(r"^\$ ((?:.*\\\n)*.*)\n((?:(?!\$ |```).*\n)*)", re.MULTILINE)
"""A command of a console block with its continuation lines, and its output."""
END_OF_OUTPUT = "-- end of output --\n"


def replace_ports(text: str, cluster: Cluster) -> str:
    """Replaces the documented ports 7400 and 7401 with those of `cluster`."""
    return re.sub(
        r"\b740([01])\b", lambda port: cluster.addresses[int(port[1])].split(":")[1], text
    )


@pytest.mark.parametrize("language", EXAMPLE_COMMANDS)
def test_example(cluster, language):
    command = EXAMPLE_COMMANDS[language] + cluster.addresses[:2]
    output = subprocess.check_output(command, cwd=REPOSITORY / "examples" / language, text=True)
    assert output.lower().splitlines() == [
        "resend returned the same lsn: true",
        "second insert: conflict",
        "status=accepted scan_count=1",
    ]


def test_python_code_of_the_manual(private_cluster):
    manual = (REPOSITORY / "docs/clients.md").read_text()
    code = "\n".join(re.findall(r"```python\n(.*?)```", manual, re.DOTALL))
    assert "assert" in code
    subprocess.run([sys.executable, "-c", replace_ports(code, private_cluster)], check=True)


def test_tutorial(private_cluster, tmp_path):
    """With `UPDATE_TUTORIAL=1`, this writes the actual output into the tutorial."""
    path = REPOSITORY / "docs/tutorial.md"
    tutorial = path.read_text()
    commands = [command for command, _ in COMMAND_PATTERN.findall(tutorial)]
    script = "".join(f"{command}\necho {END_OF_OUTPUT}" for command in commands)
    (tmp_path / "waybill").symlink_to(BINARY)
    (tmp_path / "valkey-cli").symlink_to(shutil.which("valkey-cli") or shutil.which("redis-cli"))
    output = subprocess.check_output(
        ["bash", "-c", replace_ports(script, private_cluster)],
        cwd=tmp_path,
        env={
            "PATH": f"{tmp_path}:{os.environ['PATH']}",
            "WAYBILL_ADDRESS": private_cluster.addresses[0],
        },
        stderr=subprocess.STDOUT,
        text=True,
    )
    outputs = iter(output.split(END_OF_OUTPUT))
    actual = COMMAND_PATTERN.sub(lambda match: f"$ {match[1]}\n{next(outputs)}", tutorial)
    if os.environ.get("UPDATE_TUTORIAL"):
        path.write_text(actual)
    assert commands
    assert actual == tutorial

    python_example = [sys.executable, REPOSITORY / "examples/python/questions.py"]
    for example in (python_example, [Path(BINARY).with_name("examples") / "questions"]):
        answers = subprocess.check_output([*example, private_cluster.addresses[0]], text=True)
        assert answers.splitlines() == [
            "by_customer: SP1=sorted SP2=delivered",
            "by_order: SP2=delivered",
            "by_depot: SP1=sorted",
            "stuck: 1",
            "AMS: 0",
            "BER: 2",
            "revenue: 19.50",
        ]
