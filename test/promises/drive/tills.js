// A till's requests and an office's payrolls, written from docs/merchants.md. Their commands are killed, and run again.
import fs from "node:fs";
import { account } from "../protocol.js";
import { Random } from "./random.js";
import { sleep } from "./recorder.js";

// A payroll's amounts lie in a band of their own, by which the judge finds its transfers.
const BAND = 1000;
// A run reads a fresh balance for about 2.5 s, and then signs and sends.
const KILLS_MS = [[2300, 3000], [30, 2300], [2500, 3300], [2500, 4500]];
const SAVED_AS = [
  (rows) => rows.map((row) => row.join(",")).join("\n"),
  (rows) => `\ufeff${rows.map((row) => `${row.join(";")}\r\n`).join("")}`,
  (rows) => Buffer.from(`\ufeff${rows.map((row) => `"${row.join('"\t"')}"\r\n`).join("")}`, "utf16le"),
];
const CUSTOMERS = ["early", "short", "prompt", "declined", "generous", "astray", "last moment", "absent"];

export class Tills {
  #bands = 0;

  constructor({ rec, seed, net, clients }, merchants) {
    Object.assign(this, { rec, net, clients, merchants, random: new Random(seed, "tills"), office: net.accounts[22] });
    this.officeKey = net.keyFile("office.key", this.office.seed);
    this.staff = Array.from({ length: 60 }, () => account(this.random.hex(32)).address);
  }

  // insist repeats a command while it has no answer, for longer than any fault lasts.
  async #insist(run) {
    const runs = [await run()];
    while (runs.at(-1).exit === 3 && this.rec.now() - runs[0].sent < 150_000) await sleep(1000), runs.push(await run());
    return runs;
  }

  #newBand() {
    const band = [++this.#bands * BAND, (this.#bands + 1) * BAND];
    return { band, newRows: (length) => Array.from({ length }, () => [this.random.pick(this.staff), String(this.random.between(band[0], band[1] - 2))]) };
  }

  #runPayroll(list, flags, options) {
    const { rec, net, random } = this;
    fs.writeFileSync(net.path("wages.csv"), random.pick(SAVED_AS)([["Address", "Amount"], ...random.shuffled(list)]));
    return rec.run(["payroll", net.path("wages.csv"), ...flags, "--key", this.officeKey, "--unit=minor", "--timeout=20s", ...this.merchants.flags("office").slice(0, -1)], options);
  }

  async payroll(number) {
    const { rec, random } = this;
    const { band, newRows } = this.#newBand();
    const run = (list, options) => this.#runPayroll(list, ["--name", `wages-${number}`], options);
    const [rows, runs] = [newRows(200), []];
    rows.push(...rows.slice(0, 5));
    const refuses = async (what, list) => rec.trial("P105", `a payroll ${what} is refused`, (await this.#insist(() => run(list))).at(-1).exit, 1);
    await refuses("with a wrong line", [...newRows(5), ["larch1qqqq", "7"]]);
    for (const span of KILLS_MS) {
      runs.push(await run(rows, { killAfterMs: random.between(...span) }));
      rows.push(...newRows(20), rows[0]);
    }
    runs.push(...(await this.#insist(() => run(rows))));
    const last = runs.at(-1);
    runs.push(await run(rows));
    if (last.exit === 0) await refuses("whose paid row has changed", rows.with(9, [rows[9][0], String(band[1] - 1)]));
    rec.note("payroll", { payer: this.office.address, band, rows, exit: last.exit, stderr: last.stderr, tables: runs.filter(({ exit }) => exit !== "killed").map(({ text }) => text) });
  }

  // renamePayroll offers a paid row under two other names, each time among new rows. Only the run with --again may pay any.
  async renamePayroll() {
    const { band, newRows } = this.#newBand();
    const run = async (list, ...flags) => (await this.#insist(() => this.#runPayroll(list, flags))).at(-1);
    const rows = newRows(5);
    const repeated = [rows[0], ...newRows(3)];
    const first = await run(rows, "--name=march");
    const slip = await run([rows[0], ...newRows(3)], "--name=marhc");
    const { exit, stderr, text } = await run(repeated, "--name=bonus", "--again");
    this.rec.trial("P105", "a row that another payroll has paid is refused, with that one's name", [first.exit, slip.exit, slip.stderr.includes("march")], [0, 1, true], slip.stderr);
    this.rec.note("payroll", { payer: this.office.address, band, rows: [...rows, ...repeated], exit, stderr, tables: [first.text, text] });
  }

  async sell(number, payee) {
    const { rec, net, clients, merchants, random } = this;
    const [customer, reference, amount] = [CUSTOMERS[number % CUSTOMERS.length], random.hex(16), 5000];
    const made = await rec.run(["request", "new", "--to", payee, "--amount", amount, "--reference", reference, "--lifetime=12s", ...merchants.flags("till").slice(0, -1)]);
    if (made.exit !== 0) return;
    const request = made.text.trim();
    const expires = Number(new URL(request).searchParams.get("expires"));
    const pay = () => rec.run(["pay", "--key", merchants.payerKey, "--request", request, "--timeout=20s", ...merchants.flags("wallet")]);
    const byHand = (fields) => clients.go(clients.settle(clients.sign("retried", { payee, reference, amount: String(amount), ...fields })));
    const wait = (options) => rec.run(["request", "wait", request, "--timeout=40s", ...merchants.flags("till")], options);
    if (customer === "early") await pay();
    const paying = sleep(random.between(0, 3000)).then({
      prompt: pay,
      short: () => [1, 2].forEach((less) => byHand({ amount: String(amount - less) })),
      declined: () => byHand({ amount: "9000000000000000" }),
      generous: () => byHand({ amount: String(amount + 1) }),
      astray: () => byHand({ payee: net.accounts[15].address }),
      "last moment": () => sleep(Math.max(0, expires - rec.now() - random.between(0, 800))).then(() => byHand()),
    }[customer]);
    const runs = [await wait({ killAfterMs: random.between(100, 4000) }), ...(await this.#insist(wait))];
    await paying;
    rec.note("request", { customer, payee, amount, reference, expires, wallet: merchants.payer.address, runs: runs.map(({ exit, output, stderr }) => ({ exit, id: (output?.receipt ?? output)?.id, stderr })) });
  }
}
