"""Assign each trip one driver, and each driver one trip, while dispatchers race and nodes fail.

    pip install redis
    python3 examples/assign_driver.py [HOST:PORT]
"""

import random
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor

from redis.cluster import RedisCluster

TRIPS = [f"trip-{number}" for number in range(30)]
DRIVERS = [f"driver-{number}" for number in range(20)]
DISPATCHERS = 8


def assign(store: RedisCluster, zone: str, trip: str, candidates: list[str]) -> str | None:
    """Returns the trip's driver, or None if every candidate is busy. Safe to call any number of times."""
    # The {zone} tag puts both keys in one slot, so that one command can write both or neither.
    trip_key = f"{{{zone}}}:{trip}"
    for driver in candidates:
        store.msetnx({trip_key: driver, f"{{{zone}}}:{driver}": trip})
        # A client resends a command whose reply was lost, and then hears "no" about its own success.
        # So ignore the reply, and ask what is true.
        if assigned := store.get(trip_key):
            return str(assigned)
    return None


def main() -> None:
    address = sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:7000"
    store = RedisCluster.from_url(f"redis://{address}", decode_responses=True)
    zone = f"example-{uuid.uuid4()}"

    def dispatch(_: int) -> dict[str, str | None]:
        return {trip: assign(store, zone, trip, random.sample(DRIVERS, len(DRIVERS))) for trip in TRIPS}

    with ThreadPoolExecutor(DISPATCHERS) as threads:
        outcome, *others = threads.map(dispatch, range(DISPATCHERS))
    store.delete(*(f"{{{zone}}}:{name}" for name in TRIPS + DRIVERS))

    assert all(other == outcome for other in others), "the dispatchers disagree"
    assert sorted(filter(None, outcome.values())) == sorted(DRIVERS), "a driver has two trips, or none"
    print(f"{DISPATCHERS} dispatchers raced over {len(TRIPS)} trips; each of {len(DRIVERS)} drivers got exactly one.")


if __name__ == "__main__":
    main()
