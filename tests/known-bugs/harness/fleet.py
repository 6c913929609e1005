"""A cluster whose compute nodes come and go, and tell a load where they are."""

import json

from harness.cluster import Cluster


class Fleet(Cluster):
    def __init__(self, lab, *settings, **named):
        self.seeds, self.leaving = lab.folder / "seeds", []
        super().__init__(lab, *settings, **named)

    def add_founder(self):
        self.join()

    def restart_memory(self, node, words=None):
        """Stops it if it runs, and starts it on the same disk, with other settings if given."""
        node.kill()
        if words is not None:
            node.command[node.command.index("--size") + 2 :] = words
        node.start()

    def join(self, *settings, **named):
        node = super().join(*settings, **named)
        self.publish()
        return node

    def publish(self):
        """Tells the load which nodes run, as a name server would."""
        new = self.seeds.with_suffix(".new")
        new.write_text(json.dumps([(node.address, node.any_key) for node in self.live() if node not in self.leaving]))
        new.rename(self.seeds)

    def settle(self, seconds=40):
        return super().settle(seconds)

    def share(self, node, asked=None):
        """How many slots the map gives it."""
        return sum(last - first + 1 for first, last, address in self.slots(asked) if address in node.addresses)

    def planner(self):
        """The running node that was last elected."""
        terms = [
            (int(line.split("term=")[1].split()[0]), n)
            for n, node in enumerate(self.compute)
            for line in node.log.read_text().splitlines()
            if "elected planner" in line
        ]
        return self.compute[max(terms)[1]]

    def logged(self, words, nodes=None):
        return sum(node.log.read_text().count(words) for node in nodes or self.compute)
