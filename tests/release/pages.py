"""Taking the code out of a page of the docs, and running it."""

import re
import subprocess


def blocks(page, language):
    return re.findall(rf"```{language}\n(.*?)```", page.read_text(), re.DOTALL)


def indented_commands(page):
    return re.findall(r"^    (medoid .*)$", page.read_text(), re.MULTILINE)


def shell(script, enter=(), **options):
    """Its standard output. Every command must succeed."""
    command = [*map(str, enter), "bash", "-euo", "pipefail", "-c", script]
    ran = subprocess.run(command, capture_output=True, text=True, **options)
    assert ran.returncode == 0, f"{script}\n{ran.stdout}{ran.stderr}"
    return ran.stdout
