"""Celery, with the store as its broker and for its results, as a driver of check_queues.py: celery_jobs.py HOST:PORT"""

import os
import sys
import time
from collections import Counter

from celery import Celery  # type: ignore
from celery.contrib.testing.worker import start_worker  # type: ignore

app = Celery("rides", broker=f"redis://{sys.argv[1]}/1", backend=f"redis://{sys.argv[1]}/2")
app.conf.update(task_default_queue=f"receipts-{os.getpid()}", worker_redirect_stdouts=False)
# A worker whose subscription for commands is broken restarts, and may then run a task again.
app.conf.update(worker_enable_remote_control=False)
runs: Counter[int] = Counter()


def work(number: int) -> int:
    runs[number] += 1
    return number


receipt = app.task(work, name="receipt")
with app.connection() as connection:
    spare = connection.SimpleQueue(f"spare-{os.getpid()}")
    spare.put("put back")
    spare.get().requeue()
    spare.get().ack()

with start_worker(app, perform_ping_check=False):
    # The worker is a thread of this process, so Celery would take this for a task that waits for another.
    assert receipt.delay(7).get(disable_sync_subtasks=False) == 7
    runs.clear()
    for line in sys.stdin:
        results = {number: receipt.delay(number) for number in range(len(runs), len(runs) + int(line))}
        # `get` misses a result that is published just as it reconnects.
        while not all(result.ready() for result in results.values()):
            time.sleep(0.01)
        assert all(result.result == number for number, result in results.items())
        print(runs.total(), flush=True)
