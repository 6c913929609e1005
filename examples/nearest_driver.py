"""Find the nearest free driver for each trip and assign them, while dispatchers race and drivers move.

    pip install redis
    python3 examples/nearest_driver.py [HOST:PORT]
"""

import random
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from redis.cluster import RedisCluster

DRIVERS = [f"driver-{number}" for number in range(500)]
TRIPS = [f"trip-{number}" for number in range(100)]
SILENCE_SECONDS = 30
DISPATCHERS = 8

# A driver who has a trip is not free, so a ping must not put them back.
PING = """
local free, pings, trips = KEYS[1], KEYS[2], KEYS[3]
redis.call('ZADD', pings, ARGV[4], ARGV[1])
if redis.call('HEXISTS', trips, ARGV[1]) == 0 then redis.call('GEOADD', free, ARGV[2], ARGV[3], ARGV[1]) end
"""

# It first asks whether the trip has a driver, so a request that is sent twice assigns only one.
ASSIGN = """
local free, pings, trips, trip = KEYS[1], KEYS[2], KEYS[3], KEYS[4]
local assigned = redis.call('GET', trip)
if assigned then return assigned end
for _, driver in ipairs(redis.call('GEOSEARCH', free, 'FROMLONLAT', ARGV[1], ARGV[2], 'BYRADIUS', 10, 'km', 'COUNT', 20)) do
  redis.call('ZREM', free, driver)
  if tonumber(redis.call('ZSCORE', pings, driver)) >= tonumber(ARGV[3]) then
    redis.call('HSET', trips, driver, trip)
    redis.call('SET', trip, driver)
    return driver
  end
end
"""


class City:
    """Its keys share a hash tag, so one script can use them all. Each city may have another owner."""

    def __init__(self, store: RedisCluster, name: str) -> None:
        self.store, self.tag = store, f"{{{name}}}"
        self.keys = [f"{self.tag}:{key}" for key in ("free", "pings", "trips")]

    def ping(self, driver: str, place: tuple[float, float], at: float) -> None:
        self.store.eval(PING, 3, *self.keys, driver, *place, at)

    def assign(self, trip: str, place: tuple[float, float]) -> str:
        """Returns the trip's driver: the nearest who is free, and has been heard from lately."""
        return str(self.store.eval(ASSIGN, 4, *self.keys, f"{self.tag}:{trip}", *place, time.time() - SILENCE_SECONDS))


def somewhere() -> tuple[float, float]:
    return random.uniform(13.35, 13.45), random.uniform(52.48, 52.54)


def main() -> None:
    address = sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:7000"
    store = RedisCluster.from_url(f"redis://{address}", decode_responses=True)
    city, now = City(store, f"example-{uuid.uuid4()}"), time.time()

    city.ping("near", (13.401, 52.5), now)
    city.ping("nearer, but silent", (13.4001, 52.5), now - 2 * SILENCE_SECONDS)
    city.ping("far", (13.42, 52.5), now)
    assert city.assign("first", (13.4, 52.5)) == "near"

    def dispatch(_: int) -> dict[str, str]:
        for driver in random.sample(DRIVERS, 100):
            city.ping(driver, somewhere(), time.time())
        return {trip: city.assign(trip, somewhere()) for trip in TRIPS}

    with ThreadPoolExecutor(DISPATCHERS) as threads:
        outcome, *others = threads.map(dispatch, range(DISPATCHERS))
    store.delete(*city.keys, *(f"{city.tag}:{trip}" for trip in ["first", *TRIPS]))

    assert all(other == outcome for other in others), "the dispatchers disagree"
    assert len(set(outcome.values()) & {"far", *DRIVERS}) == len(TRIPS), "a driver has two trips, or a trip has none"
    print(f"{DISPATCHERS} dispatchers raced over {len(TRIPS)} trips; each got the nearest free driver.")


if __name__ == "__main__":
    main()
