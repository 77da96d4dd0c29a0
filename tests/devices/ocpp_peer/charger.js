// An awkward but lawful OCPP 1.6 charger, built on ocpp-rpc, which checks every message against the schemas.
// It is slow to boot, has one stack level, meters only energy, and charges only when it is told to start.
//
//     node charger.js URL ID PASSWORD
//
// It prints a line of JSON for each event, and takes the lines `meter SECONDS` and `reboot`.

const readline = require("node:readline");
const { RPCClient } = require("ocpp-rpc");

const [endpoint, identity, password] = process.argv.slice(2);
const client = new RPCClient({ endpoint, identity, password, protocols: ["ocpp1.6"], strictMode: true });
const say = (event, more) => console.log(JSON.stringify({ event, ...more }));

let booted = false;
let profile = null;
let status = "Preparing";
let registerWh = 50000;
let clockMs = Date.now() - 3600e3; // `meter` moves it on, and it must not get ahead of the real time

const stamp = () => new Date(clockMs).toISOString();
const tellStatus = () => client.call("StatusNotification", { connectorId: 1, errorCode: "NoError", status });

async function boot() {
  booted = false;
  profile = null;
  await new Promise((resolve) => setTimeout(resolve, 500));
  const reply = await client.call("BootNotification", { chargePointVendor: "tests", chargePointModel: "box" });
  booted = reply.status === "Accepted";
  say("booted");
  await tellStatus();
}

async function start(idTag) {
  await client.call("StartTransaction", { connectorId: 1, idTag, meterStart: registerWh, timestamp: stamp() });
  status = "Charging";
  await tellStatus();
  say("started", { idTag });
}

async function meter(seconds) {
  const amps = profile ? profile.chargingSchedule.chargingSchedulePeriod[0].limit : 32;
  registerWh += (amps * 230 * seconds) / 3600;
  clockMs += 1000 * seconds;
  const meterValue = [{ timestamp: stamp(), sampledValue: [{ value: registerWh.toFixed(0) }] }];
  await client.call("MeterValues", { connectorId: 1, meterValue });
}

const answers = {
  ChangeConfiguration: () => "Rejected",
  TriggerMessage: () => "NotImplemented",
  RemoteStartTransaction({ idTag }) {
    setImmediate(start, idTag);
    return "Accepted";
  },
  SetChargingProfile({ csChargingProfiles }) {
    if (csChargingProfiles.stackLevel > 0) return "Rejected";
    profile = csChargingProfiles;
    say("profile", profile);
    return "Accepted";
  },
  ClearChargingProfile({ id }) {
    if (profile?.chargingProfileId !== id) return "Unknown";
    profile = null;
    say("cleared");
    return "Accepted";
  },
};

for (const [method, answer] of Object.entries(answers)) {
  client.handle(method, async ({ params }) => {
    await new Promise(setImmediate); // a call may share a packet with the answer to our boot
    if (!booted) say("wrong", { why: `${method} before BootNotification` });
    return { status: answer(params) };
  });
}
client.on("strictValidationFailure", ({ method, error }) => say("wrong", { why: `${method}: ${error.message}` }));
client.on("badMessage", ({ error }) => say("wrong", { why: error.message }));

readline
  .createInterface({ input: process.stdin })
  .on("line", (line) => (line === "reboot" ? boot() : meter(Number(line.split(" ")[1]))))
  .on("close", () => process.exit());
client.connect().then(boot);
