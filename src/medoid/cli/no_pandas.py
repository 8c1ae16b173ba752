"""Arrow loads pandas, if it is installed, at its first conversion.

No command needs it, and every process, each node included, would pay for it in time and memory.
"""

import sys


class _Refusal:
    def find_spec(self, name: str, path: object, target: object = None, /) -> None:
        if name == "pandas":
            raise ModuleNotFoundError("medoid's own processes do not load pandas", name=name)


def keep_pandas_out() -> None:
    sys.meta_path.insert(0, _Refusal())
