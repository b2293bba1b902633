package io.freshet.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.expr.SqlType;
import io.freshet.sql.bound.Effect;
import io.freshet.sql.bound.SystemObjects;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What binding notes of a statement's calls, and the writes that are refused for it. */
class EffectsTest {
    private final TestCatalog catalog = new TestCatalog("s").define("""
            CREATE TABLE s.t (id int PRIMARY KEY, no int, note text); CREATE TABLE s.u (id int PRIMARY KEY, no int);
            CREATE FUNCTION next_no() RETURNS int LANGUAGE sql AS 'SELECT coalesce(max(no), 0) + 1 FROM s.t';
            CREATE FUNCTION last_no() RETURNS int LANGUAGE sql STABLE AS 'SELECT max(no) FROM s.t';
            CREATE FUNCTION over_stable() RETURNS int LANGUAGE sql VOLATILE RETURN last_no();
            CREATE FUNCTION over_volatile() RETURNS int LANGUAGE sql STABLE RETURN next_no();
            CREATE FUNCTION inlined() RETURNS TABLE (id int, no int) LANGUAGE sql STABLE AS 'SELECT id, next_no() FROM s.u';
            CREATE VIEW highest AS SELECT max(no) AS no FROM s.t;
            CREATE FUNCTION over_view() RETURNS int LANGUAGE sql RETURN (TABLE highest);
            CREATE VIEW numbered AS SELECT id, next_no() FROM s.u;
            CREATE FUNCTION missing(n int) RETURNS SETOF int LANGUAGE sql AS 'SELECT id + n FROM s.u EXCEPT SELECT id FROM s.t';
            CREATE FUNCTION day() RETURNS date LANGUAGE sql AS $$ SELECT 'today'::date $$;
            CREATE FUNCTION first_day() RETURNS date LANGUAGE sql RETURN 'today'::date;
            CREATE VIEW clock AS SELECT age(timestamp '2020-01-01')""");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO s.t VALUES (1, next_no()), (2, next_no())",
                "INSERT INTO s.t VALUES (1, 5), (2, over_stable())",
                "INSERT INTO s.t SELECT id, over_volatile() FROM s.u",
                "INSERT INTO s.t SELECT id, over_view() FROM s.u",
                "INSERT INTO s.t TABLE numbered",
                "INSERT INTO s.t SELECT * FROM inlined()",
                "INSERT INTO s.t SELECT generate_series(1, 2), next_no()",
                "INSERT INTO s.t SELECT m FROM s.u, missing(id) m",
                "INSERT INTO s.t SELECT 1 UNION ALL SELECT * FROM missing(1)",
                "UPDATE s.t SET no = next_no()",
                "UPDATE s.t SET no = no + 1 WHERE id = next_no()",
                "UPDATE s.t SET no = next_no() WHERE id = (SELECT u.id FROM s.u WHERE u.id = t.id)",
                "INSERT INTO s.t SELECT id + base, next_no() FROM s.u, next_no() base",
                "INSERT INTO s.t SELECT id, next_no() FROM (VALUES (1), (2)) v (id)",
                "UPDATE s.t SET no = next_no() WHERE id = no",
                "DELETE FROM s.t WHERE no = next_no() - 1"
            })
    void aWriteIsRefusedIfAVolatileFunctionWouldSeeItsEarlierRows(String write) {
        assertThat(catalog.outcome(write)).isEqualTo("0A000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO s.t VALUES (1, next_no())",
                "INSERT INTO s.t SELECT 1, next_no() WHERE NOT EXISTS (SELECT FROM s.t WHERE id = 1)",
                "INSERT INTO s.t SELECT id, next_no() FROM s.u WHERE id = $1",
                "INSERT INTO s.t SELECT max(id), next_no() FROM s.u",
                "INSERT INTO s.t SELECT id, next_no() FROM s.u ORDER BY id LIMIT 1",
                "INSERT INTO s.t VALUES (1, last_no()), (2, last_no())",
                "INSERT INTO s.t SELECT * FROM missing(1)",
                "INSERT INTO s.u VALUES (1, next_no()), (2, next_no())",
                "UPDATE s.t SET no = next_no() WHERE id = 1",
                "UPDATE s.t SET note = next_no()",
                "UPDATE s.t SET no = next_no() WHERE id = (SELECT min(id) FROM s.t)",
                "INSERT INTO s.t SELECT id, next_no() FROM (VALUES (1)) v (id)",
                "INSERT INTO s.t SELECT id, base + id FROM s.u, next_no() base",
                "DELETE FROM s.t USING missing(1) m WHERE no = m"
            })
    void anyOtherIsAccepted(String write) {
        assertThat(catalog.outcome(write)).isEqualTo("ok");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        SELECT current_setting('a.x'), set_config('a.x', 'new', false) FROM s.t          | 0A000
        SELECT set_config('a.x', concat(current_setting('A.x'), 'x'), false), unnest('{1,2}'::int[]) | 0A000
        SELECT set_config('a.x', note, false), current_setting('a.x') FROM s.t           | 0A000
        SELECT set_config('a.x', 'new', false) WHERE current_setting('a.x') = 'old'      | 0A000
        SELECT current_setting('a.x'), set_config('a.x', 'new', false)                   | ok
        SELECT set_config('a.x', 'new', false), current_setting('a.x') FROM s.t          | ok
        SELECT current_setting('a.y'), set_config('a.x', 'new', false) FROM s.t          | ok
        """)
    void aSelectIsRefusedIfItsRowsWouldReadAndChangeASettingByTurns(String query, String outcome) {
        SystemObjects settings = new SystemObjects() {
            @Override
            public Optional<SessionFunction> function(String schema, String name, int arguments) {
                return Optional.of(new SessionFunction(
                                List.of(SqlType.TEXT, SqlType.TEXT, SqlType.BOOLEAN)
                                        .subList(0, arguments),
                                SqlType.TEXT,
                                false))
                        .filter(_ -> name.matches("current_setting|set_config"));
            }
        };
        assertThat(catalog.outcome(query, settings)).isEqualTo(outcome);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT now() WHERE false", "SELECT day()", "SELECT 1 FROM clock", "SELECT 'today'::date"})
    void theClockIsNotedWhereverItIsRead(String query) {
        assertThat(catalog.bind(query).lookups().effects()).containsExactly(Effect.READS_CLOCK);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        SELECT id FROM s.t WHERE date '2020-01-01' + id > 'Today' | true
        SELECT 'today'::text, now()                               | false
        SELECT day(), first_day()                                 | false
        """)
    void aDefinitionKnowsWhetherItsOwnTextFixesATime(String query, boolean fixes) {
        Catalog made = catalog.define("CREATE MATERIALIZED VIEW v AS " + query).catalog();
        assertThat(made.view("v").orElseThrow().words().mayFixTime()).isEqualTo(fixes);
    }
}
