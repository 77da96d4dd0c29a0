// Requests to the console, and what it calls things.

const PATIENCE_MS = 8000;
const FROM_THE_PAGE = { "X-Hushgrid-Page": "1" };
let names = {};

function noAnswer() {
  throw new Error("The console's server did not answer.");
}

async function answer(path, options) {
  const response = await fetch(`api/${path}`, options).catch(noAnswer);
  if (response.status === 401) location.reload();
  const body = await response.json().catch(() => (response.ok ? noAnswer() : null));
  if (!response.ok) throw new Error(body?.detail ?? `A proxy answered with status ${response.status}, in place of the console's server.`);
  return body;
}

export const get = (path, patienceMs = PATIENCE_MS) => answer(path, { signal: AbortSignal.timeout(patienceMs) });

export function upload(path, body, type = "text/csv", method = "POST") {
  const headers = { "Content-Type": type, ...FROM_THE_PAGE };
  return answer(path, { method, headers, body, signal: AbortSignal.timeout(PATIENCE_MS) });
}

export const send = (path, body = {}, method = "POST") => upload(path, JSON.stringify(body), "application/json", method);

export async function signOut() {
  await fetch("sign-out", { method: "POST", headers: FROM_THE_PAGE, signal: AbortSignal.timeout(PATIENCE_MS) }).catch(noAnswer);
  location.reload();
}

export const isOperator = document.body.dataset.role === "operator";

export async function loadNames() {
  names = await get("names");
}

export const givenName = (key) => names[key];
export const nameOf = (kind, number) => names[`${kind}-${number}`] ?? `${kind} ${number}`;
