"""A transaction writes 60 MB by COPY, over links of 400 Mbit/s. Meanwhile another client sets a small key of that partition.

Right: the small writes never wait as long as 0.5 s. --control copies small values.
"""

import time

from harness.checks import Crew, expect, judge, now
from harness.fleet import Fleet
from harness.protocol import Connection
from harness.script import main


def case(lab, control):
    node = Fleet(lab, compute=1, mib=512, memory_args=["--bandwidth", "400Mbit"]).compute[0]
    writer, bystander, waits = Connection(node.listen, 30), Connection(node.listen, 30), []
    expect(writer.call("SET", "{a}source", b"x" * (100 if control else 4_000_000)), "OK", "the source")

    def write_small():
        began = now()
        bystander.call("SET", "{a}small", 1)
        waits.append(now() - began)

    with Crew() as crew:
        crew.repeat(write_small, 0.01)
        time.sleep(0.5)
        copies = [("COPY", "{a}source", f"{{a}}{n}") for n in range(15)]
        expect(writer.pipeline([("MULTI",), *copies, ("EXEC",)])[-1], [1] * 15, "the transaction")
    return judge(max(waits) < 0.5, f"a small write waited {max(waits):.2f} s")


main(case)
