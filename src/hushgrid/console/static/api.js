// Requests to the console, and what it calls things.

const PATIENCE_MS = 8000;
let names = {};

async function answer(path, options) {
  const response = await fetch(`api/${path}`, options);
  if (response.status === 401) location.reload();
  const body = await response.json();
  if (!response.ok) throw new Error(body.detail);
  return body;
}

export const get = (path, patienceMs = PATIENCE_MS) => answer(path, { signal: AbortSignal.timeout(patienceMs) });

export function send(path, body = {}, method = "POST") {
  const headers = { "Content-Type": "application/json", "X-Hushgrid-Page": "1" };
  return answer(path, { method, headers, body: JSON.stringify(body), signal: AbortSignal.timeout(PATIENCE_MS) });
}

export const isOperator = document.body.dataset.role === "operator";

export async function loadNames() {
  names = await get("names");
}

export const givenName = (key) => names[key];
export const nameOf = (kind, number) => names[`${kind}-${number}`] ?? `${kind} ${number}`;
