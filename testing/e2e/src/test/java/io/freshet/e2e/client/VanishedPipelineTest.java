package io.freshet.e2e.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A client's close waits behind all that it has sent, which may be more than its gateway will read. */
class VanishedPipelineTest {
    private static final int FILLER_MESSAGES = 2_000_000;

    @Test
    void aWriteAtTheHeadOfALongPipelineNeverLandsAfterItsClientHasGone() throws Exception {
        try (Client witness = Client.of(1)) {
            witness.run("CREATE TABLE orders.vanished (id int PRIMARY KEY)");
            Wire wire = WireScripts.toGateway();
            // Nothing is answered until the commit, so no answer draws a reset earlier.
            wire.query("SELECT pg_sleep(3); INSERT INTO orders.vanished VALUES (1)")
                    .await("");
            byte[] filler = "Q\0\0\0\rSELECT 1\0".repeat(FILLER_MESSAGES).getBytes(UTF_8);
            Thread sender = Thread.startVirtualThread(() -> wire.pour(filler));
            Thread.sleep(500);
            wire.vanish();
            sender.join();
            Thread.sleep(2000);
            String settled = witness.value("SELECT count(*) FROM orders.vanished");
            Thread.sleep(2000);
            assertThat(witness.value("SELECT count(*) FROM orders.vanished")).isEqualTo(settled);
        }
    }

    @Test
    void aLongPipelineOfCommitsGoesThrough() throws Exception {
        try (Client witness = Client.of(1);
                Wire wire = WireScripts.toGateway()) {
            witness.run("CREATE TABLE orders.piped (id int PRIMARY KEY)");
            IntStream.range(0, 300).forEach(id -> wire.query("INSERT INTO orders.piped VALUES (" + id + ")"));
            wire.await("Z".repeat(300));
            assertThat(witness.value("SELECT count(*) FROM orders.piped")).isEqualTo("300");
        }
    }
}
