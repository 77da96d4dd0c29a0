// One OCPP 1.6 connection on npm's ocpp-rpc, which holds every message to the schemas. equipment.py is the charger.
//
//     node ocpp_link.js URL ID PASSWORD
//
// It sends each line [method, params], and prints a line [what, params] for all that it hears.

const readline = require("node:readline");
const { RPCClient } = require("ocpp-rpc");

const [endpoint, identity, password] = process.argv.slice(2);
const options = { endpoint, identity, password, protocols: ["ocpp1.6"], strictMode: true, reconnect: false };
const client = new RPCClient(options);
const say = (what, params) => console.log(JSON.stringify([what, params]));

client.handle(({ method, params }) => {
  say(method, params);
  if (method === "GetConfiguration") return { unknownKey: params.key }; // this answer has no status
  return { status: method === "TriggerMessage" ? "NotImplemented" : "Accepted" };
});
client.on("strictValidationFailure", ({ method, error }) => say("unlawful", `${method}: ${error.message}`));
client.on("close", () => process.exit());
client.connect().then(
  async () => {
    say("open", {});
    for await (const line of readline.createInterface({ input: process.stdin })) {
      say("answer", await client.call(...JSON.parse(line)).catch(() => process.exit()));
    }
  },
  () => process.exit(),
);
