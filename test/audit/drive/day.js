// One whole day, from the first mined block to the closing of the books.
import fs from "node:fs";
import { join } from "node:path";
import { readBooks, terminate, terminateSmallDevnet, tryCommands, upgradeLegacy } from "./closing.js";
import { childrenOf, Devnet } from "./devnet.js";
import { Faults } from "./faults.js";
import { Merchants } from "./merchants.js";
import { Payers } from "./payers.js";
import { Payroll } from "./payroll.js";
import { probeUntil } from "./probes.js";
import { Random } from "./random.js";
import { Readers } from "./readers.js";
import { Recorder } from "./recorder.js";

const ASKED = { nodes: 8, legacy: 1, validators: 1500, "handoff-after": "20s" };

// recordDay returns the record even if the day could not be finished: that is then one of its events.
export async function recordDay({ binary, dir, plan, say }) {
  const recorder = new Recorder(binary);
  const [devnet, small] = ["devnet", "small-devnet"].map((name) => new Devnet(recorder, join(dir, name)));
  const interrupted = new Promise((_, reject) => {
    for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => reject(new Error(signal)));
    process.on("uncaughtException", reject);
  });
  let failure;
  const fail = (error) => (failure ??= error.message);
  const day = play(devnet, plan, say)
    .then(() => devnet.close())
    .then(() => terminateSmallDevnet(small));
  await Promise.race([interrupted, day]).catch(fail);
  const events = recorder.events.toSorted((a, b) => a.at - b.at);
  await Promise.all([devnet.close().catch(fail), small.close().catch(fail)]);
  process.removeAllListeners("uncaughtException");
  return [...events, { type: "end", at: Date.now(), error: failure }];
}

async function play(devnet, plan, say) {
  const { recorder } = devnet;
  const { seed, heavy } = plan;
  await devnet.launch(Object.entries(ASKED).map(([flag, value]) => `--${flag}=${value}`));
  const network = JSON.parse(fs.readFileSync(join(devnet.dir, "network.json")));
  recorder.note("begin", { seed, plan, asked: ASKED, description: devnet.description, network });
  say("the devnet is mining, and clients have begun");

  const payers = new Payers(devnet, seed);
  const readers = new Readers(devnet, payers, seed);
  const payrolls = (heavy ? ["north", "south"] : ["north"]).map((name) => new Payroll(devnet, `${seed}/${name}`));
  const merchants = new Merchants(devnet, payers, seed);
  let isOver = false;
  const paying = [payers.run(), ...payrolls.map((payroll) => payroll.run()), probeUntil(devnet, () => isOver)];
  paying.push(merchants.run());
  const reading = readers.run();
  await new Faults(devnet, new Random(seed, "faults"), say).run(heavy);
  isOver = true;
  payers.stop();
  merchants.stop();
  payrolls.forEach((payroll) => payroll.stop());
  await Promise.all([...paying, tryCommands(devnet)]);
  readers.stop();
  await reading;

  say("upgrading the legacy node, and reading the books");
  const supervisor = await upgradeLegacy(devnet);
  await readBooks(devnet, network);
  await terminate(recorder, "node", supervisor, Object.values(childrenOf(supervisor.pid)));
}
