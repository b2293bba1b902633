package io.freshet.e2e.mysql;

import static io.freshet.e2e.mysql.Shop.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.servers.MysqlServer;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A value is MySQL's own, whether it was copied or came in the log, and text is equal and ordered as it is there. */
class MysqlValuesTest {
    /** A type, a value in MySQL's SQL, and Freshet's text for it or the words of its error. */
    private static final List<String[]> VALUES =
            """
            tinyint | -128 | -128
            tinyint(1) | 2 | 2
            tinyint unsigned | 255 | 255
            smallint unsigned | 65535 | 65535
            mediumint | -8388608 | -8388608
            mediumint unsigned | 16777215 | 16777215
            int(8) unsigned zerofill | 42 | 42
            int unsigned | 4294967295 | 4294967295
            bigint | -9223372036854775808 | -9223372036854775808
            bigint unsigned | 18446744073709551615 | 18446744073709551615
            bit(10) | b'1000000001' | 513
            bit(64) | ~0 | 18446744073709551615
            decimal(12,2) | -0.5 | -0.50
            decimal(10,0) | 0 | 0
            decimal(65,30) | -12345678901234567890123456789012345.000000000000000000000000000001 | -12345678901234567890123456789012345.000000000000000000000000000001
            decimal(18,18) | 0.1 | 0.100000000000000000
            float | 16777216.1234567 | 1.6777216e+07
            float(5,2) | 1.1 | 1.1
            double | 0.1e0 + 0.2e0 | 0.30000000000000004
            set('', 'cold', 'bulk') | 7 | cold,bulk
            year | 2155 | 2155
            year | 0 | 0
            date | '1000-02-28' | 1000-02-28
            date | '2020-00-15' | !no date of the calendar
            datetime(6) | '9999-12-31 23:59:59.999999' | 9999-12-31 23:59:59.999999
            datetime(1) | '1582-10-10 01:02:03.4' | 1582-10-10 01:02:03.4
            datetime | '0000-00-00' | !no date of the calendar
            timestamp(3) NULL | '2038-01-19 11:14:07.123' | 2038-01-19 03:14:07.123+00
            timestamp NULL | 0 | !no date of the calendar
            time(1) | '-01:02:03.5' | -01:02:03.5
            time(4) | '-00:00:00.0001' | -00:00:00.0001
            time(6) | '-838:59:58.999999' | -838:59:58.999999
            time | '838:59:59' | 838:59:59
            char(5) | 'é  ' | é
            char(255) | repeat('😀', 2) | 😀😀
            varchar(300) | ' a\\\\b' | \\s a\\b
            varchar(9) CHARACTER SET latin1 | 'é€' | é€
            text CHARACTER SET utf8mb3 | 'ж' | ж
            longtext | concat('a', char(0)) | !zero byte
            longtext | repeat('a', 17000000) | !bigger than 16 MB
            binary(4) | X'0100' | \\x01000000
            varbinary(4) | X'' | \\x
            mediumblob | X'00ff' | \\x00ff
            point | point(1, 2) | \\x000000000101000000000000000000f03f0000000000000040
            enum('b', 'it''s, so', 'é') | 2 | it's, so
            enum('a') | 'other' | !none of its labels
            set('x', 'y', 'z') | 'z,x' | x,z
            json | '{"b": [1.0, -2, 1e300, null], "a": "\\\\u00e9\\\\n"}' | ~
            json | json_array(1.50, date '2020-01-02', time '-01:02:03.4', timestamp '2020-01-02 03:04:05', repeat(X'ff', 70), 18446744073709551615) | ~
            int AS (id * 0 + 7) STORED | DEFAULT | 7
            int INVISIBLE | 8 | 8
            int | NULL | null
            """.lines().map(line -> line.split(" \\| ", -1)).toList();

    private static final List<String> COLLATIONS = List.of(
            "utf8mb4_0900_ai_ci",
            "utf8mb4_0900_bin",
            "utf8mb4_bin",
            "utf8mb4_general_ci",
            "utf8mb4_unicode_ci",
            "utf8mb4_unicode_520_ci",
            "utf8mb3_general_ci",
            "utf8mb3_unicode_ci",
            "latin1_swedish_ci",
            "latin1_bin",
            "ascii_general_ci");

    @ParameterizedTest
    @ValueSource(ints = {8, 9})
    void valuesAndTheirOrderAreMysqls(int version) {
        try (MysqlServer server = MysqlServer.primary(version, "--default-time-zone=+08:00");
                Shop shop = new Shop("values" + version, server)) {
            shop.write(
                    "CREATE TABLE v (id int PRIMARY KEY, %s, odd varchar(5) CHARACTER SET gbk, last int DEFAULT 9, INDEX ((id + 1)))"
                            .formatted(each(i -> "c" + i + " " + VALUES.get(i)[0])),
                    "CREATE TABLE doubles (id int, late int, j json, d double, PRIMARY KEY (id, late))",
                    "CREATE TABLE words (id int PRIMARY KEY, other varchar(9) COLLATE utf8mb4_de_pb_0900_ai_ci, %s)"
                            .formatted(COLLATIONS.stream()
                                    .map(name -> name + " varchar(9) COLLATE " + name)
                                    .collect(Collectors.joining(", "))),
                    "SET sql_mode = ''",
                    """
                    CREATE TABLE keyed (a smallint, b bigint unsigned, c decimal(6, 2), d date, e datetime(3), f timestamp, g char(4) COLLATE utf8mb4_0900_bin,
                      PRIMARY KEY (a, b, c, d, e, f, g))""",
                    "CREATE TABLE named (name varchar(9) PRIMARY KEY); INSERT INTO named VALUES ('ab'), ('Z')",
                    keyed(-1),
                    insert(1),
                    doubles(0),
                    words());
            shop.follow().read("SELECT count(*) FROM $.v");
            shop.write("SET sql_mode = ''", insert(2), keyed(2), doubles(1), "UPDATE v SET id = 3 WHERE id = 2");

            checkValues(shop);
            assertThat(shop.read("""
                    SELECT a FROM $.keyed WHERE a IN (-1, 2) AND b = 7 AND c = 1.5 AND d = '2020-01-02' AND e = '2020-01-02 03:04:05.6'
                      AND f = '2020-01-02 00:00+08' AND g = 'é'""")).containsExactlyInAnyOrder("-1", "2");
            shop.assertSame("SELECT name FROM $.named WHERE name = 'ÁB' OR name = 'z'");
            shop.assertSame("SELECT name FROM $.named WHERE name = 'ÁB'");
            assertThat(shop.read("SELECT name FROM $.named WHERE name COLLATE pg_c_utf8 ILIKE 'A%'"))
                    .containsExactly("ab");
            assertThat(shop.read("SELECT last FROM $.v")).containsExactly("9", "9");
            assertThat(shop.status("left_out")).contains("column v.odd is left out, because its character set, gbk");
            assertThat(shop.read("SELECT DISTINCT ON (1, 2) id, j::text || d FROM $.doubles"))
                    .hasSize(300);
            checkCollations(shop);
            assertThat(Shop.logged(".*Copying table .* of source " + shop.name + " .*"))
                    .isEmpty();
            checkGenerated(shop);
        }
    }

    private static void checkGenerated(Shop shop) {
        shop.write("""
                CREATE TABLE made (id int PRIMARY KEY, ts timestamp, kept date AS (date(ts)) STORED,
                  d date AS (date(ts)), third decimal(30, 20) AS (id / 3), fixed int AS (day(kept)) STORED)""", "SET time_zone = '+00:00'", "INSERT INTO made (id, ts) VALUES (1, '2020-01-01 23:00')");
        shop.assertSame("SELECT kept, fixed FROM $.made");
        assertThat(shop.status("left_out"))
                .contains("made.d is left out", "made.third is left out, because it is virtual");
        shop.write("UPDATE made SET id = 2");
        shop.assertSame("SELECT id, kept, fixed FROM $.made");
        shop.write("SET time_zone = '+05:00'", "ALTER TABLE made FORCE, ALGORITHM = COPY");
        assertThat(shop.read("SELECT kept, fixed FROM $.made")).containsExactly("2020-01-02|2");
    }

    private static void checkValues(Shop shop) {
        for (int i = 0; i < VALUES.size(); i++) {
            String expected = VALUES.get(i)[2].replace("\\s", "");
            if (expected.equals("~")) {
                String own = shop.write("SELECT c" + i + " FROM v").getFirst();
                expected = run("SELECT '" + own + "'::jsonb").getFirst();
            }
            for (int id : new int[] {1, 3}) {
                String query = "SELECT c" + i + "::text FROM $.v WHERE id = " + id;
                if (expected.startsWith("!")) {
                    assertThatThrownBy(() -> shop.read(query), query)
                            .hasMessageContainingAll("v.c" + i, expected.substring(1));
                } else {
                    assertThat(run("SET TimeZone = 'UTC'", shop.awaiting(), query.replace("$", shop.name)))
                            .as("%s in row %d", VALUES.get(i)[0], id)
                            .containsExactly(expected);
                }
            }
        }
    }

    private static void checkCollations(Shop shop) {
        for (String column : COLLATIONS) {
            String ordered = "SELECT id FROM $.words ORDER BY " + column + ", id";
            assertThat(shop.read(ordered)).as(column).isEqualTo(shop.write(ordered.replace("$.", "")));
            // Unless it sorts, MySQL groups by a hash that parts some strings which it calls equal.
            String groups = "min(id), count(*) FROM $.words GROUP BY " + column;
            assertThat(shop.read("SELECT " + groups))
                    .as(column)
                    .containsExactlyInAnyOrderElementsOf(
                            shop.write("SELECT SQL_BIG_RESULT " + groups.replace("$.", "")));
            shop.assertSame("SELECT count(*) FROM $.words a JOIN $.words b ON a.%1$s = b.%1$s WHERE a.%1$s > 'a'"
                    .formatted(column));
        }
        for (String refused : List.of("other = 'a'", "utf8mb4_0900_ai_ci LIKE 'a%'", "strpos(utf8mb4_bin, ' ') > 0")) {
            assertThatThrownBy(() -> shop.read("SELECT id FROM $.words WHERE " + refused), refused)
                    .hasMessageStartingWith("0A000");
        }
    }

    private static String each(IntFunction<String> part) {
        return IntStream.range(0, VALUES.size()).mapToObj(part).collect(Collectors.joining(", "));
    }

    private static String insert(int id) {
        return "INSERT INTO v (id, odd, %s) VALUES (%d, '中', %s)"
                .formatted(each(i -> "c" + i), id, each(i -> VALUES.get(i)[1]));
    }

    private static String keyed(int a) {
        return "INSERT INTO keyed VALUES (" + a + ", 7, 1.5, '2020-01-02', '2020-01-02 03:04:05.6', '2020-01-02', 'é')";
    }

    /** The same numbers each time, of every size. */
    private static String doubles(int late) {
        Random random = new Random(0);
        return IntStream.range(0, 300)
                .mapToObj(id -> {
                    double digits = id % 2 == 0 ? random.nextInt(1000) : random.nextDouble();
                    String number = "%se%d".formatted(BigDecimal.valueOf(digits).toPlainString(), id % 50 - 25);
                    return "(%d, %d, json_array(%3$s), %3$s)".formatted(id, late, number);
                })
                .collect(Collectors.joining(", ", "INSERT INTO doubles VALUES ", ""));
    }

    private static String words() {
        Random random = new Random(0);
        int[] usual = "aAáÄåbßsS \t\n_-1œæÆeéÉ\u0301\u00a0\u00adñnøЖж한中😀😁ǆ€"
                .codePoints()
                .toArray();
        List<String> rows = new ArrayList<>();
        for (int id = 0; id < 3000; id++) {
            StringBuilder word = new StringBuilder();
            for (int left = random.nextInt(4); left > 0; left--) {
                word.appendCodePoint(
                        random.nextInt(5) > 0 ? usual[random.nextInt(usual.length)] : random.nextInt(1, 0x3400));
            }
            String text =
                    ", _utf8mb4 X'" + HexFormat.of().formatHex(word.toString().getBytes(StandardCharsets.UTF_8)) + "'";
            rows.add("(" + id + text.repeat(COLLATIONS.size() + 1) + ")");
        }
        return "INSERT INTO words VALUES " + String.join(", ", rows);
    }
}
