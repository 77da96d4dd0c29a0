// Keeps a page of cards up to date, greys it whenever it can't, and sends choices without losing the reader's place.

const ANSWER_MS = 60000;
const PATIENCE_MS = 5000;
const DOUBLE_TAP_MS = 800;
const main = document.querySelector("[data-live]");
const lost = document.getElementById("lost");
const refreshMs = 1000 * main?.dataset.live;
const clock = (date) => date.toLocaleTimeString("en-GB", { timeStyle: "short" });
let heardAt = new Date();
let newestRequest = 0;
let nextRefresh;
let wasRefused = false;

function showContact(isLost) {
  const day = heardAt.toDateString() === new Date().toDateString() ? "" : `${heardAt.toDateString()}, `;
  lost.querySelector("span").textContent = day + clock(heardAt);
  lost.hidden = !isLost;
}

// A page that names its server's time zone is shown in the reader's instead.
function inLocalTime(page) {
  const zone = page.getElementById("zone");
  if (!zone) return;
  zone.textContent = Intl.DateTimeFormat().resolvedOptions().timeZone;
  for (const time of page.querySelectorAll("[data-at]")) time.textContent = clock(new Date(1000 * time.dataset.at));
  const day = new Intl.DateTimeFormat("en-GB", { weekday: "short", day: "numeric", month: "short" });
  for (const date of page.querySelectorAll("[data-day]")) date.textContent = day.format(1000 * date.dataset.day);
}

function isBeingEdited(part) {
  const inputs = [...part.querySelectorAll("input")];
  return inputs.some((input) => input === document.activeElement || "edited" in input.dataset || input.value !== input.defaultValue);
}

// Only what has changed is replaced, so a button never goes from under a finger, nor a field that is being edited.
function update(parent, fresh, sentForm) {
  if (!parent.matches("form")) parent.className = fresh.className;
  const unmatched = new Set(parent.children);
  const staysFor = (part) => (old) =>
    old.isEqualNode(part) || (old.id && old.id === part.id && (old.matches("section") || (old !== sentForm && isBeingEdited(old))));
  const pairs = [...fresh.children].map((part) => {
    const kept = [...unmatched].find(staysFor(part)) ?? part;
    unmatched.delete(kept);
    return [kept, part];
  });
  for (const old of unmatched) if (!old.matches(".answer")) old.remove();
  pairs.forEach(([kept, part], place) => {
    if (parent.children[place] !== kept) parent.insertBefore(kept, parent.children[place] ?? null);
    if (kept !== part && kept.matches("section, form[id]")) update(kept, part, sentForm);
  });
}

// What follows from a choice, such as a car that will be late, may show only a moment after it is saved.
function wordTheAnswer() {
  const answer = document.querySelector(".answer.note");
  const warns = answer?.parentNode.querySelector(".problem");
  answer?.classList.toggle("warns", Boolean(warns));
  if (answer) answer.textContent = warns ? "Saved, but see the warning above." : "Saved. It takes effect within a few minutes.";
}

// Returns the page that came, or null if none did.
async function load(path, options, sentForm) {
  const request = ++newestRequest;
  let page = null;
  try {
    const response = await fetch(path, { ...options, signal: AbortSignal.timeout(PATIENCE_MS) });
    page = new DOMParser().parseFromString(await response.text(), "text/html");
  } catch {}
  if (page?.querySelector("[name=password]")) {
    wasRefused ||= Boolean(sentForm || main.querySelector(".unsaved, [data-sending]"));
    location.assign(wasRefused ? "/not-saved" : "/");
  }
  const fresh = page?.querySelector("[data-live]");
  if (fresh && (request === newestRequest || sentForm)) {
    heardAt = new Date();
    inLocalTime(page);
    for (const opened of main.querySelectorAll("details[open]")) page.getElementById(opened.id)?.setAttribute("open", "");
    update(main, fresh, sentForm);
    wordTheAnswer();
  }
  if (request === newestRequest) showContact(!fresh);
  return fresh ? page : null;
}

const dropAnswer = () => document.querySelector(".answer")?.remove();

function noteAnEdit({ target }) {
  dropAnswer();
  target.dataset.edited = "";
  target.form.classList.add("unsaved");
}

function submit(event) {
  const form = event.target;
  if (!form.closest("section")) return;
  event.preventDefault();
  if (event.submitter?.name) flip(form, event.submitter);
  else saveFields(form);
}

// The opposite button takes the place of a switch's, so the second tap of a double tap would undo the first.
async function flip(form, { name, value }) {
  if ("settling" in main.dataset) return;
  main.dataset.settling = "";
  await choose(form, new URLSearchParams({ [name]: value }));
  setTimeout(() => delete main.dataset.settling, DOUBLE_TAP_MS);
}

// A field that was typed in is meant, even if it holds what it showed before.
function saveFields(form) {
  const body = new URLSearchParams(new FormData(form));
  for (const input of form.querySelectorAll("[data-edited]")) body.delete(`shown:${input.name}`);
  choose(form, body);
}

async function choose(form, body) {
  const section = form.closest("section");
  section.dataset.sending = "";
  const page = await load("/choose", { method: "POST", body }, form);
  delete section.dataset.sending;
  for (const input of form.elements) delete input.dataset.edited;
  const error = page ? page.getElementById("error")?.textContent : "The home did not answer, so this may not be saved.";
  form.reset();
  form.classList.remove("unsaved");
  dropAnswer();
  const answer = document.createElement("p");
  answer.className = error ? "answer problem" : "answer note";
  answer.setAttribute("role", "status");
  answer.textContent = error;
  section.append(answer);
  wordTheAnswer();
  answer.scrollIntoView({ block: "nearest" });
  setTimeout(() => answer.remove(), ANSWER_MS);
}

// A phone that wakes, or a tab that comes back, shows what it last had. That is greyed until the answer comes.
async function keepUpToDate() {
  if (document.hidden) return;
  if (new Date() - heardAt > refreshMs + PATIENCE_MS) showContact(true);
  await load(location.pathname);
  clearTimeout(nextRefresh);
  nextRefresh = setTimeout(keepUpToDate, refreshMs);
}

if (main) {
  inLocalTime(document);
  document.addEventListener("submit", submit);
  document.addEventListener("input", noteAnEdit);
  document.addEventListener("visibilitychange", keepUpToDate);
  nextRefresh = setTimeout(keepUpToDate, refreshMs);
}
