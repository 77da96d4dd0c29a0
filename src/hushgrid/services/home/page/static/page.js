// Keeps the page up to date, and sends its choices without losing the reader's place.

const REFRESH_MS = 2000;
const lost = document.getElementById("lost");
let newestRequest = 0;

function isBeingEdited(section) {
  const inputs = [...section.querySelectorAll("input")];
  return inputs.some((input) => input === document.activeElement || input.value !== input.defaultValue);
}

// Only what has changed is replaced, so a button never goes from under a finger.
function update(section, fresh) {
  const unchanged = [...section.children];
  const parts = [...fresh.children].map((part) => unchanged.find((old) => old.isEqualNode(part)) ?? part);
  const kept = unchanged.filter((old) => parts.includes(old) || old.classList.contains("answer"));
  unchanged.filter((old) => !kept.includes(old)).forEach((old) => old.remove());
  parts.forEach((part, place) => {
    if (section.children[place] !== part) section.insertBefore(part, section.children[place] ?? null);
  });
}

// Returns the page that came, or null if none did.
async function load(path, options, saved) {
  const request = ++newestRequest;
  let page = null;
  try {
    const response = await fetch(path, { ...options, signal: AbortSignal.timeout(10000) });
    page = new DOMParser().parseFromString(await response.text(), "text/html");
  } catch {}
  lost.hidden = page !== null;
  if (page && !page.querySelector("[data-live]")) location.assign("/");
  if (!page || (request !== newestRequest && !saved)) return page;
  for (const section of document.querySelectorAll("section")) {
    const fresh = page.getElementById(section.id);
    if (fresh && (section === saved || !isBeingEdited(section))) update(section, fresh);
  }
  return page;
}

async function choose(event) {
  const section = event.target.closest("section");
  if (!section) return;
  event.preventDefault();
  const body = new URLSearchParams(new FormData(event.target));
  if (event.submitter?.name) body.set(event.submitter.name, event.submitter.value);
  const page = await load("/choose", { method: "POST", body }, section);
  const error = page ? page.querySelector("[role=alert]")?.textContent : "The home did not answer. Try again.";
  section.querySelectorAll("form").forEach((form) => form.reset());
  document.querySelector(".answer")?.remove();
  const answer = document.createElement("p");
  answer.className = error ? "answer problem" : "answer note";
  answer.setAttribute("role", "status");
  answer.textContent = error ?? "Saved. It applies from the next bid.";
  section.append(answer);
  if (!error) setTimeout(() => answer.remove(), 10000);
}

async function keepUpToDate() {
  if (!document.hidden) await load("/");
  setTimeout(keepUpToDate, REFRESH_MS);
}

if (document.querySelector("[data-live]")) {
  document.addEventListener("submit", choose);
  setTimeout(keepUpToDate, REFRESH_MS);
}
