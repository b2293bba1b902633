# A starting gateway trusted the roles that it had saved

Scripts: `restarted-gateway-forgets-a-revoke`, `starting-gateway-takes-an-old-password`.

**Seen:** after a restart a dropped user logged in and wrote while the controller was away. With a healthy controller an old password
worked in the first moments of a start.

**Cause:** logins were checked against the saved catalog, which is written 200 ms late, and lacks whatever changed while the gateway was down.

**Fix:** until the controller has sent a catalog, logins wait, for the first 5 s of the process. After that only the first user gets in,
whose password is in the cluster file. Others get `57P03`. Saving before acknowledging was the first idea, but an old folder defeats it.
The saved copy's checksum now depends on the cluster's secret, so another cluster's is ignored. A password is also checked again at the
end of the exchange, which a client can drag out for a minute.

**Test:** `SmallGatewayTest`. **Cost:** a gateway that starts while the controller is away serves no other role until it is back.
