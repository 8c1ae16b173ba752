"""A cluster of the foreground commands, whose nodes can be restarted under other names."""

import contextlib
import json
import shutil

import psutil

import medoid
from tests.support.cluster import eventually, run_medoid


class Site:
    """Three machines with rows, and ports for two more."""

    def __init__(self, machines):
        self.machines, self.env = machines, machines.env("http", coordinators=[0])
        self.client = medoid.Client(self.env["MEDOID_URL"], self.env["MEDOID_TOKEN"])

    def run(self, *words, **options):
        return run_medoid(*words, env=self.env, **options)

    def nodes(self):
        """The machine of each node that is up, and None for the others."""
        listed = json.loads(self.run("nodes", "list", "--json").stdout)
        return {each["name"]: each["machine"] if each["up"] else None for each in listed}

    def wait_for(self, nodes):
        eventually(lambda: self.nodes() == nodes, what=nodes)

    def restart(self, i, *options):
        self.machines.kill("node", i)
        return self.machines.start("node", i, *options)

    def copy_folder(self):
        """Start node 3, and give host 4 a copy of its folder."""
        self.machines.start("node", 3)
        self.wait_for(THREE | {"m3-0": "m3"})
        original, copy = (self.machines.data_dir("node", i) / "m3-0" for i in (3, 4))
        shutil.copytree(
            original, copy, ignore=lambda folder, names: names if folder.endswith("files") else ()
        )

    @contextlib.contextmanager
    def paused(self, i):
        children = psutil.Process(self.machines.processes["node", i].pid).children()
        for child in children:
            child.suspend()
        try:
            yield
        finally:
            for child in children:
                child.resume()

    def problem(self, words):
        return eventually(lambda: [p for p in self.client.status().problems if words in p], what=words)[0]


THREE = {"m0-0": "m0", "m1-0": "m1", "m2-0": "m2"}
