// Records a scan with node-redis and reads it back from a follower.
// Usage: npm install && node scan.js [PRIMARY [FOLLOWER]]

import { randomUUID } from "node:crypto";
import { createClient, ErrorReply } from "redis";

const [primaryAddress = "127.0.0.1:7400", followerAddress = "127.0.0.1:7401"] =
  process.argv.slice(2);
const connect = (address) => createClient({ url: `redis://${address}` }).connect();
const primary = await connect(primaryAddress);
const follower = await connect(followerAddress);

await primary.sendCommand(["TABLE.CREATE", "parcels", "status", "TEXT", "scan_count", "INT"]);

// A transaction is one command. Its id makes a resend return the first result.
const key = randomUUID();
const operations = [
  ["INSERT", "parcels", key, "1", "status", "accepted"],
  ["INCR", "parcels", key, "scan_count", "1"],
].flat();
const commit = ["COMMIT", randomUUID(), ...operations];
const lsn = await primary.sendCommand(commit);
console.log(`resend returned the same LSN: ${(await primary.sendCommand(commit)) === lsn}`);

// Under a new id the INSERT conflicts, and nothing is applied.
try {
  await primary.sendCommand(["COMMIT", randomUUID(), ...operations]);
} catch (error) {
  if (!(error instanceof ErrorReply && error.message.startsWith("CONFLICT"))) throw error;
  console.log("second insert: CONFLICT");
}

// MINLSN makes the follower wait for the commit. Values are strings, so BigInt loses no digit.
const read = ["READ", "MINLSN", String(lsn), "GET", "parcels", key];
const [_readLsn, [[_key, _version, columns]]] = await follower.sendCommand(read);
console.log(`status=${columns.status} scan_count=${BigInt(columns.scan_count)}`);

await Promise.all([primary.close(), follower.close()]);
