// What the drivers share: each line of input is `GET key` or `SET key value`, and is answered with a line.
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";

const READERS = 32;

// Some errors need many commands to be under way when a client learns of a move. So, with the argument `busy`, other
// keys are read all the while, and an error that those reads meet is given as the next answer.
export async function serve(send) {
  const errors = [];
  const attempt = (key, value) => send(key, value).catch((error) => errors.push(error.message || error.name));
  async function keepReading() {
    for (;;) {
      await attempt(`absent:${Math.floor(Math.random() * 1e6)}`);
      await setTimeout(Math.random() * 4);
    }
  }
  if (process.argv.includes("busy")) Array.from({ length: READERS }, keepReading);

  for await (const line of createInterface({ input: process.stdin })) {
    const [, key, value] = line.split(" ");
    const answer = await attempt(key, value);
    console.log(errors.length ? `! ${JSON.stringify(errors.splice(0)[0])}` : answer);
  }
  process.exit();
}
