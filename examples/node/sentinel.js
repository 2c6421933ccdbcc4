// Counts the scans of the parcels on standard input, once each, across failovers. Uses ioredis.
// Usage: npm install && echo SP1 | node sentinel.js HOST:PORT...
// A secured cluster needs WAYBILL_TLS_CA, the path of its CA certificate, and WAYBILL_PASSWORD.

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { Redis, ReplyError } from "ioredis";

const sentinels = process.argv.slice(2).map((address) => {
  const [host, port] = address.split(":");
  return { host, port: Number(port) };
});
const { WAYBILL_PASSWORD: password, WAYBILL_TLS_CA: caPath } = process.env;
const tls = caPath ? { ca: readFileSync(caPath) } : undefined;
const options = {
  name: "waybill",
  sentinels,
  password,
  sentinelPassword: password,
  tls,
  sentinelTLS: tls,
  // Without this, data connections ignore `tls`.
  enableTLSForSentinelMode: true,
  replyMapping: "resp3",
  // These replace a node that is frozen, cut off or demoted, although its connection stays open.
  failoverDetector: true,
  socketTimeout: 2000,
  sentinelCommandTimeout: 1000,
  reconnectOnError: (error) => error.message.startsWith("READONLY"),
};
const primary = new Redis(options);
const follower = new Redis({ ...options, role: "slave" });
for (const node of [primary, follower]) node.on("error", (error) => console.error(error.message));

// Sends the same command until it is answered. The id of a commit makes that safe.
async function executeWithResend(node, ...command) {
  for (const deadline = Date.now() + 30_000; ; await setTimeout(20)) {
    try {
      return await node.call(...command);
    } catch (error) {
      const isTransient = /^(UNKNOWN|TRYAGAIN|LOADING|READONLY) /.test(error.message);
      if ((error instanceof ReplyError && !isTransient) || Date.now() > deadline) throw error;
    }
  }
}

await executeWithResend(primary, "TABLE.CREATE", "scans", "count", "INT");
for await (const key of createInterface({ input: process.stdin })) {
  const commit = ["COMMIT", randomUUID(), "INCR", "scans", key, "count", 1];
  const lsn = await executeWithResend(primary, ...commit);
  const read = ["READ", "MINLSN", lsn, "GET", "scans", key];
  const [_readLsn, [[_key, _version, columns]]] = await executeWithResend(follower, ...read);
  console.log(key, columns.count);
}
for (const node of [primary, follower]) node.disconnect();
