// The busiest queues that a person may see, a page at a time. The address gives the gateways, and your sign-on gives the token.

import { LiveClient } from "@freshet/live";
import { useLiveQuery, useLiveStatus } from "@freshet/live/react";
import { StrictMode, useState } from "react";
import { createRoot } from "react-dom/client";

type Queue = { queue: string; tickets: number };

const PAGE = 3;

const live = new LiveClient({
  gateways: new URLSearchParams(location.search).getAll("gateway"),
  token: async () => (await fetch("token")).text(),
});

function Board() {
  const [page, setPage] = useState(0);
  const busiest = useLiveQuery<Queue>(live, "SELECT * FROM my_queues ORDER BY tickets DESC, queue LIMIT $1 OFFSET $2", [
    PAGE,
    page * PAGE,
  ]);
  const full = useLiveQuery<Pick<Queue, "queue">>(live, "SELECT queue FROM my_queues WHERE tickets >= 10 ORDER BY 1");
  return (
    <main>
      <ol id="busiest" start={page * PAGE + 1}>
        {busiest.rows?.map(({ queue, tickets }) => (
          <li key={queue}>{`${queue} ${tickets}`}</li>
        ))}
      </ol>
      <button type="button" onClick={() => setPage(busiest.rows?.length === PAGE ? page + 1 : 0)}>
        Next page
      </button>
      <p id="full">{full.rows?.map(({ queue }) => queue).join(", ")}</p>
      <p id="error">{busiest.error?.message}</p>
      <Connection />
    </main>
  );
}

function Connection() {
  const { state, gateway, lagMs, reason } = useLiveStatus(live);
  return <p id="status">{state === "live" ? `live at ${gateway}, ${lagMs} ms old` : `${state}: ${reason ?? ""}`}</p>;
}

createRoot(document.body.appendChild(document.createElement("div"))).render(
  <StrictMode>
    <Board />
  </StrictMode>,
);
