package io.freshet.e2e.client;

import static io.freshet.e2e.client.WireScripts.script;

import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Literals that become parameters, and the arguments of EXECUTE, keep the values that PostgreSQL gives them. */
class ArgumentsTest {
    @TestFactory
    Stream<DynamicTest> arguments() {
        return Stream.of(
                script(
                        "EXECUTE converts by assignment, without a length",
                        w -> w.query(
                                        "PREPARE p (bpchar, char(2)[], int, varchar(2), interval) AS SELECT $1, $2, $3, $4, $5")
                                .query("EXECUTE p('USD', '{FR,UK}', 1.6, 12345, '3 days 4')")
                                .query("EXECUTE p('a'::text || 'b', ARRAY['DE'], '7', NULL, NULL)")
                                .query("EXECUTE p('USD', NULL, false, NULL, NULL)")
                                .query("EXECUTE p('USD', NULL, '1'::text, NULL, NULL)")
                                .query("EXECUTE p('USD', NULL, generate_series(1, 2), NULL, NULL)")
                                .await("ZZZZZZ")),
                script(
                        "an interval is read by the fields of its column or cast",
                        w -> w.query("CREATE TABLE orders.spans (id int PRIMARY KEY, a interval hour, b interval year)")
                                .query("INSERT INTO orders.spans VALUES (1, '1 day 5', '@ 5') RETURNING a, b")
                                .query("UPDATE orders.spans SET a = '2 days 3' RETURNING a")
                                .query("SELECT id FROM orders.spans WHERE a = CAST('2 days 3' AS interval day to hour)")
                                .await("ZZZZ")));
    }
}
