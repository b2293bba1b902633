package io.freshet.e2e.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.postgresql.copy.CopyOut;

/** Subscribers share the bytes of their updates, but each stream has a header of its own. */
class BinarySubscribersTest {
    private static final String HEADER = "PGCOPY\n\377\r\n\0" + "\0".repeat(8);
    private static final int SUBSCRIBERS = 6;

    @Test
    void eachGetsTheHeaderWithItsFirstLineAndNeverAgain() throws SQLException {
        List<Client> clients = new ArrayList<>();
        try (Client writer = Client.simple(1)) {
            writer.run(
                    "CREATE TABLE orders.beacons (id int PRIMARY KEY)",
                    "CREATE MATERIALIZED VIEW beacons AS TABLE orders.beacons",
                    "TABLE beacons");
            List<CopyOut> streams = new ArrayList<>();
            while (clients.size() < SUBSCRIBERS) {
                clients.add(Client.simple(1));
            }
            for (Client client : clients) {
                streams.add(client.driver().getCopyAPI().copyOut("COPY (SUBSCRIBE beacons) TO STDOUT (FORMAT binary)"));
            }
            for (CopyOut stream : streams) {
                assertThat(new String(stream.readFromCopy(), ISO_8859_1)).startsWith(HEADER + "\0\3");
            }
            writer.run("INSERT INTO orders.beacons VALUES (7)");
            for (CopyOut stream : streams) {
                ByteBuffer line;
                do {
                    line = ByteBuffer.wrap(stream.readFromCopy());
                    assertThat(line.getShort()).as("the number of fields").isEqualTo((short) 3);
                } while (line.getInt(line.limit() - Integer.BYTES) != 7);
            }
        } finally {
            for (Client client : clients) {
                client.jdbc().abort(Runnable::run);
            }
        }
    }
}
