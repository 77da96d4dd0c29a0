// A charger's connection, built on ocpp-rpc, which checks every message against the schemas. A test plays the charger.
//
//     node relay.js URL ID PASSWORD
//
// It takes and prints OCPP frames, one a line, after a first line that says it is connected.

const readline = require("node:readline");
const { RPCClient, createRPCError } = require("ocpp-rpc");

const [endpoint, identity, password] = process.argv.slice(2);
const options = { protocols: ["ocpp1.6"], strictMode: true, reconnect: false };
const client = new RPCClient({ endpoint, identity, password, ...options });
const say = (...frame) => console.log(JSON.stringify(frame));
const unanswered = new Map();

client.handle(({ messageId, method, params }) => {
  say(2, messageId, method, params);
  return new Promise((resolve) => unanswered.set(messageId, resolve));
});

function take(line) {
  const [kind, id, ...rest] = JSON.parse(line);
  if (kind === 3) return unanswered.get(id)(rest[0]);
  if (kind === 4) return unanswered.get(id)(Promise.reject(createRPCError(rest[0])));
  client.call(...rest).then(
    (answer) => say(3, id, answer),
    (error) => say(4, id, error.message),
  );
}

client.on("close", () => process.exit());
client.once("open", () => {
  say("connected");
  readline
    .createInterface({ input: process.stdin })
    .on("line", take)
    .on("close", () => process.exit());
});
client.connect();
