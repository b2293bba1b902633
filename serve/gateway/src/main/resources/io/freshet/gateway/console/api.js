// Requests to the gateway that served the page.

const TIMEOUT_MS = 5000;

/** The gateway's refusal, with its SQLSTATE. */
export class Refusal extends Error {
  constructor({ code, message, detail }) {
    super(message);
    this.code = code;
    this.explanation = detail ? `${message}. ${detail}` : message;
  }
}

/** The page's own address may hold a password, which fetch refuses, so addresses are built without it. */
export async function request(path, parameters = {}, options = {}) {
  const url = new URL(`${path}?${new URLSearchParams(parameters)}`, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(TIMEOUT_MS), ...options });
  if (!response.ok) throw new Refusal(await response.json());
  return response;
}

export const getJson = async (path, parameters) => (await request(path, parameters)).json();

export const viewPath = (name) => `views/${encodeURIComponent(name)}`;

export const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));

/** Runs a task again and again, one run at a time, while the page is in sight. */
export async function poll(periodMs, task) {
  for (;;) {
    const rest = sleep(periodMs);
    if (!document.hidden) await task();
    await rest;
  }
}
