package io.freshet.e2e.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.e2e.fuzz.Mutator;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Damaged messages in any order, to a running gateway. It refuses them one by one, and the session goes on. */
@Timeout(300)
class SessionFuzzTest {
    private static final long SEED = Long.getLong("fuzz.seed", 1);
    private static final int ROUNDS = Integer.getInteger("fuzz.cases", 10_000) / 10;
    private static final int MESSAGES_PER_ROUND = 12;
    private static final List<String> MESSAGES = List.of(
            "QBEGIN\0",
            "QSAVEPOINT a\0",
            "QROLLBACK TO a\0",
            "QCOMMIT\0",
            "QCOPY orders.fuzzed FROM STDIN\0",
            "QDECLARE c CURSOR FOR SELECT * FROM orders.fuzzed; FETCH 2 c\0",
            "QEXECUTE s (4)\0",
            "QDEALLOCATE ALL\0",
            "QDELETE FROM orders.fuzzed WHERE id > 2 RETURNING *\0",
            "QCOPY orders.fuzzed TO STDOUT (FORMAT binary)\0",
            "P\0INSERT INTO orders.fuzzed VALUES ($1)\0\0\0",
            "Ps\0SELECT note, $1 FROM orders.fuzzed\0\0\1\0\0\0\27",
            "B\0\0\0\0\0\1\0\0\0\0017\0\0",
            "Bc\0s\0\0\1\0\1\0\1\0\0\0\4\0\0\0\1\0\1\0\1",
            "DP\0",
            "DSs\0",
            "DPc\0",
            "E\0\0\0\0\0",
            "Ec\0\0\0\0\1",
            "CSs\0",
            "CPc\0",
            "H",
            "S",
            "S",
            "d1\tone\n2\ttwo\n",
            "c",
            "fno\0");

    @Test
    void noSequenceOfMessagesIsAnInternalError() throws Exception {
        try (Client admin = Client.of(1)) {
            admin.run(
                    "CREATE TABLE orders.fuzzed (id integer PRIMARY KEY, note text)",
                    "CREATE USER fuzzer PASSWORD 'secret'; GRANT ALL ON orders.fuzzed TO fuzzer");
        }
        Properties credentials = new Properties();
        credentials.putAll(Map.of("user", "fuzzer", "password", "secret"));
        Random random = new Random(SEED);
        Mutator mutator = new Mutator(
                SEED,
                MESSAGES.stream().map(message -> message.getBytes(ISO_8859_1)).toList());
        try (Wire wire = new Wire("jdbc:postgresql://" + TestCluster.shared().gateway(1) + "/freshet", credentials)) {
            for (int round = 0; round < ROUNDS; round++) {
                for (int i = 0; i < MESSAGES_PER_ROUND; i++) {
                    String message = MESSAGES.get(random.nextInt(MESSAGES.size()));
                    byte[] body = message.substring(1).getBytes(ISO_8859_1);
                    wire.add(message.charAt(0), (Object) (random.nextInt(6) == 0 ? mutator.damage(body) : body));
                }
                wire.add('f', "over")
                        .sync()
                        .query("ROLLBACK; SELECT 'still here'")
                        .awaitRow("still here");
                assertThat(wire.transcript()).as("round %d", round).doesNotContain("E XX000");
                wire.transcript().clear();
            }
        }
    }
}
