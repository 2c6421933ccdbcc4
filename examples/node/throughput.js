// Measures commits and then reads for one second each, with CONCURRENCY requests in flight.
// Usage: node throughput.js PRIMARY FOLLOWER CONCURRENCY, after `TABLE.CREATE counters n INT`.

import { randomUUID } from "node:crypto";
import { createClient } from "redis";

const [primaryAddress, followerAddress, concurrency] = process.argv.slice(2);

async function measureRate(address, buildCommand) {
  const client = await createClient({ url: `redis://${address}` }).connect();
  const start = performance.now();
  let requestCount = 0;
  const runWorker = async (_, index) => {
    for (; performance.now() - start < 1000; requestCount++) {
      await client.sendCommand(buildCommand(String(index)));
    }
  };
  await Promise.all(Array.from({ length: Number(concurrency) }, runWorker));
  await client.close();
  return Math.round((1000 * requestCount) / (performance.now() - start));
}

const buildCommit = (key) => ["COMMIT", randomUUID(), "INCR", "counters", key, "n", "1"];
console.log(`${await measureRate(primaryAddress, buildCommit)} commits/s`);
const buildRead = (key) => ["READ", "GET", "counters", key];
console.log(`${await measureRate(followerAddress, buildRead)} reads/s`);
