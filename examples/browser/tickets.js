// Keeps a copy of a view through any disconnect, and reads a view as of a given commit.
// It uses fetch, because EventSource can neither send a password nor move to another gateway.

/** A gateway that is paused or cut off says nothing. A healthy one sends something every second. */
const SILENCE_MS = 1500;
/** A busy machine that gave a login no longer than a silence might never finish one. */
const LOGIN_MS = 5000;

const login = document.getElementById("login");
const tell = (id, text) => {
  document.getElementById(id).textContent = text;
};
// Only the origin counts. An address may be pasted with its password, which fetch would refuse, and quote in its error.
const gateways = () =>
  login.elements.gateways.value
    .trim()
    .split(/\s+/)
    .map((address) => URL.parse(address)?.origin ?? "null");
const describe = (frontier, rows) => [frontier, ...rows.map((row) => `${row.queue} ${row.tickets}`).sort()].join(" | ");

/** How many copies there are of each row, at exactly `frontier`. The two change only together. */
const copies = new Map();
let frontier = "";

async function get(url, signal) {
  if (!url.startsWith("http")) throw new Error("A gateway's address starts with http:// or https://");
  const { user, password } = login.elements;
  const credentials = String.fromCharCode(...new TextEncoder().encode(`${user.value}:${password.value}`));
  const response = await fetch(url, { signal, headers: { Authorization: `Basic ${btoa(credentials)}` } });
  if (!response.ok) throw await response.json();
  return response;
}

async function follow(gateway) {
  const silence = new AbortController();
  const startAlarm = (ms) => setTimeout(() => silence.abort(), ms);
  let alarm = startAlarm(LOGIN_MS);
  const query = new URLSearchParams({ "freshet.after": frontier });
  const response = await get(`${gateway}/views/open_tickets/changes?${query}`, silence.signal);
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  tell("status", `Following ${gateway}`);
  // An event is one whole frontier. Half of one waits here, and is sent again if the connection breaks.
  let pending = "";
  for (let read = await reader.read(); !read.done; read = await reader.read()) {
    clearTimeout(alarm);
    alarm = startAlarm(SILENCE_MS);
    const events = (pending + read.value).split("\n\n");
    pending = events.pop();
    for (const [kind, data] of events.map((event) => event.split("\ndata: "))) {
      if (kind === "event: error") throw JSON.parse(data);
      if (kind === "event: lag") tell("status", `Behind, waiting for ${JSON.parse(data).waiting_for}`);
      if (kind.startsWith("id: ")) {
        tell("status", `Following ${gateway}`);
        apply(JSON.parse(data));
      }
    }
  }
}

function apply(event) {
  for (const { diff, row } of event.changes) {
    const key = JSON.stringify(row);
    copies.set(key, (copies.get(key) ?? 0) + diff);
    if (copies.get(key) === 0) copies.delete(key);
  }
  frontier = event.frontier;
  tell(
    "live",
    describe(
      frontier,
      [...copies].flatMap(([key, count]) => Array(count).fill(JSON.parse(key))),
    ),
  );
}

login.addEventListener("submit", async (event) => {
  event.preventDefault();
  event.submitter.disabled = true;
  // Any other gateway comes next, so that a lost one's subscribers spread over the rest.
  for (let turn = 0; ; turn += 1 + Math.floor(Math.random() * (gateways().length - 1))) {
    try {
      await follow(gateways()[turn % gateways().length]);
    } catch (error) {
      tell("status", error.message);
      if (error.code === "72000") {
        console.warn("Starting over:", error.message);
        copies.clear();
        frontier = "";
      }
    }
    await new Promise((wake) => setTimeout(wake, 200));
  }
});

// HTTP doesn't write. Your server writes with SQL, and hands the commit's position to the page.
document.getElementById("read").addEventListener("submit", async (event) => {
  event.preventDefault();
  const query = new URLSearchParams({ "freshet.min_frontier": event.target.elements.commit.value });
  for (const gateway of gateways()) {
    try {
      const answer = await (await get(`${gateway}/views/open_tickets?${query}`, AbortSignal.timeout(10_000))).json();
      tell("answer", describe(answer.frontier, answer.rows));
      return;
    } catch (error) {
      tell("answer", error.message);
    }
  }
});
