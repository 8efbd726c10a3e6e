// A signer that takes over a node's keys, and signs for that node and a standby, by docs/validators.md, "A signer and a standby".
import fs from "node:fs";
import tcp from "node:net";
import { join } from "node:path";
import { sleep } from "./recorder.js";

const PORTS = { node: 7433, relay: 7434, admin: 7435 };

// setSigner replaces the table [signer] of a home's settings.
function setSigner(home, text) {
  const path = join(home, "node.toml");
  fs.writeFileSync(path, `${fs.readFileSync(path, "utf8").replace(/^\[signer\]\n(?:(?!\[).*\n)*/m, "")}\n[signer]\n${text}\n`);
}

export class Signer {
  // What is held back on the link to each node: "to" it, "from" it, or both.
  held = new Map();
  #child;

  constructor(net, name, nodes, adminPort = PORTS.admin) {
    Object.assign(this, { net, rec: net.rec, name, nodes, home: net.path(name), stake: nodes[0].validators, served: nodes[0], admin: `${nodes[0].ip}:${adminPort}` });
  }

  async #idOf(home) {
    return (await this.rec.run(["signer", "id", "--home", home])).text.trim();
  }

  // makeHome makes a signer that calls the nodes. They do not know it yet.
  async makeHome() {
    await this.rec.must("node", "init", "--home", this.home, "--network", this.net.filePath, `--consensus.admin-listen=${this.admin}`);
    const targets = [];
    for (const node of this.nodes) targets.push(`${await this.#idOf(node.home)}@${node.ip}:${PORTS.relay}`);
    setSigner(this.home, `nodes = ${JSON.stringify(targets)}`);
  }

  // takeOver is for before the nodes first start, when the keys have never signed.
  async takeOver() {
    await this.makeHome();
    const [{ home }] = this.nodes;
    for (const name of ["keys/password", "keys/validators"]) {
      fs.rmSync(join(this.home, name), { recursive: true, force: true });
      fs.renameSync(join(home, name), join(this.home, name));
    }
    fs.rmSync(join(home, "signing"), { recursive: true });
    await this.net.adoptUnused(this.home);
    for (const node of this.nodes) {
      setSigner(node.home, `listen = "${node.ip}:${PORTS.node}"\nid = "${await this.#idOf(this.home)}"`);
      this.#relay(node);
    }
    this.start();
  }

  // A link that is cut holds its bytes, as a dead cable does.
  #relay(node) {
    tcp.createServer({ noDelay: true }, (near) => {
      const far = tcp.connect({ host: node.ip, port: PORTS.node, noDelay: true });
      for (const [from, to, way] of [[near, far, "to"], [far, near, "from"]]) {
        let last = Promise.resolve();
        const pass = (act) => (last = Promise.all([last, sleep(5)]).then(async () => {
          while (this.held.get(node)?.includes(way)) await sleep(50);
          act();
        }));
        from.on("error", () => {}).on("data", (chunk) => pass(() => to.writable && to.write(chunk))).on("close", () => pass(() => to.destroy()));
      }
    }).listen(PORTS.relay, node.ip);
  }

  start() {
    const child = (this.#child = this.net.spawn(join(this.home, "signer.log"), this.rec.program, ["signer", "--home", this.home]));
    child.ended.then((exit) => child.asked || this.rec.trial("P67", `${this.name} does not end by itself`, exit, "no exit"));
  }

  // signal returns once the signer has ended, unless the signal is one that pauses or wakes it.
  async signal(how) {
    if (this.stake) this.net.signFor(this.nodes, this.served, this.stake, how === "SIGCONT" ? "there" : "away");
    this.#child.asked = ["SIGKILL", "SIGTERM"].includes(how);
    this.#child.kill(how);
    if (this.#child.asked) await this.#child.ended;
  }

  // flagged lists the nodes for which a metric of the signer is 1, or gives nothing if it does not answer.
  async flagged(metric) {
    const text = await fetch(`http://${this.admin}/metrics`, { signal: AbortSignal.timeout(1000) }).then((answer) => answer.text()).catch(() => {});
    return text && this.nodes.filter(({ ip }) => text.includes(`larchmont_signer_node_${metric}{node="${ip}:${PORTS.relay}"} 1`));
  }

  // follow keeps the record's stake with the node that is served.
  async follow() {
    for (; !this.isClosed; await sleep(100)) {
      const [served] = (await this.flagged("served")) ?? [];
      if (served && !this.#child.asked && (served !== this.served || served.state.signer !== "there")) this.net.signFor(this.nodes, (this.served = served), this.stake, "there");
    }
  }

  async close() {
    this.isClosed = true;
    await this.signal("SIGKILL");
    this.rec.note("signatures", { node: this.name, text: fs.readFileSync(join(this.home, "signatures.log"), "utf8") });
  }
}
