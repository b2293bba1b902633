package io.freshet.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.sql.ast.Command;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParserTest {
    private static Statement parse(String text) {
        return Sql.parse(text).getFirst().statement();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = " means ", quoteCharacter = '`', textBlock = """
            a || b + c means a || (b + c)
            a + b || c means (a + b) || c
            a || b * c means a || (b * c)
            a - b - c means (a - b) - c
            a * b ^ c means a * (b ^ c)
            a ^ b ^ c means (a ^ b) ^ c
            - a ^ b means (- a) ^ b
            - a::text means - (a::text)
            a + b::int means a + (b::int)
            ~ a + b means ~ (a + b)
            a = b IS NULL means (a = b) IS NULL
            a = b LIKE c means a = (b LIKE c)
            a LIKE b || c means a LIKE (b || c)
            NOT a = b means NOT (a = b)
            NOT a IS NULL means NOT (a IS NULL)
            a OR b AND NOT c AND d means a OR (b AND (NOT c) AND d)
            a BETWEEN b AND c AND d means (a BETWEEN b AND c) AND d
            a IS DISTINCT FROM b = c means a IS DISTINCT FROM (b = c)
            a + b AT TIME ZONE c means a + (b AT TIME ZONE c)
            a<-1 means a < (-1)
            0x1F + 0b11 + 1_000 means 31 + 3 + 1000
            E'\\t\\u00e9\\303\\251\\'' means '\téé'''
            1 UNION SELECT 2 INTERSECT SELECT 3 means 1 UNION (SELECT 2 INTERSECT SELECT 3)
            1 EXCEPT SELECT 2 UNION SELECT 3 LIMIT 1 means 1 EXCEPT SELECT 2 UNION (SELECT 3) LIMIT 1
            * FROM a JOIN b JOIN c ON x ON y means * FROM a JOIN (b JOIN c ON x) ON y
            * FROM a CROSS JOIN b JOIN c ON x means * FROM (a CROSS JOIN b) JOIN c ON x
            """)
    void operatorsBindAsInPostgres(String bare, String explicit) {
        assertThat(parse("SELECT " + bare)).isEqualTo(parse("SELECT " + explicit));
    }

    @Test
    void stringsContinueOnlyAcrossALineBreak() {
        assertThat(parse("SELECT 'a' -- note\n 'b'")).isEqualTo(parse("SELECT 'ab'"));
    }

    @Test
    void aTextSplitsAtSemicolonsOutsideQuotesAndComments() {
        assertThat(Sql.parse(";SELECT ';' /* ; */, $2;; -- ;\n SELECT $$;$$"))
                .extracting(parsed -> parsed.text() + " takes " + parsed.parameters())
                .containsExactly("SELECT ';' /* ; */, $2 takes 2", "SELECT $$;$$ takes 0");
        assertThat(Sql.parse(" -- nothing")).isEmpty();
    }

    @Test
    void transactions() {
        assertThat(parse("BEGIN WORK ISOLATION LEVEL REPEATABLE READ, READ ONLY DEFERRABLE"))
                .isEqualTo(new Command.Begin("BEGIN", new Command.TransactionModes("repeatable read", true)));
        assertThat(parse("SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE"))
                .isEqualTo(new Command.SetTransaction(true, new Command.TransactionModes(null, false)));
        assertThat(parse("END TRANSACTION AND CHAIN")).isEqualTo(new Command.Commit(true));
        assertThat(parse("ABORT AND NO CHAIN")).isEqualTo(new Command.Rollback(false));
    }

    @Test
    void settings() {
        assertThat(parse("SET LOCAL \"Freshet\".Min_Frontier TO 'a:1'"))
                .isEqualTo(new Command.SetSetting("freshet.min_frontier", "a:1", true));
        assertThat(parse("SET DateStyle = ISO, 'MDY'"))
                .isEqualTo(new Command.SetSetting("datestyle", "iso, MDY", false));
        assertThat(parse("SET extra_float_digits = -3"))
                .isEqualTo(new Command.SetSetting("extra_float_digits", "-3", false));
        assertThat(parse("SET SESSION TIME ZONE DEFAULT")).isEqualTo(new Command.SetSetting("timezone", null, false));
        assertThat(parse("SHOW TRANSACTION ISOLATION LEVEL")).isEqualTo(new Command.Show("transaction_isolation"));
        assertThat(parse("RESET ALL")).isEqualTo(new Command.Reset(null));
    }

    @Test
    void cursors() {
        assertThat(parse("FETCH c")).isEqualTo(new Command.Fetch("c", 1, false));
        assertThat(parse("FETCH FORWARD 10 FROM c")).isEqualTo(new Command.Fetch("c", 10, false));
        assertThat(parse("MOVE ALL IN \"C\"")).isEqualTo(new Command.Fetch("C", Command.Fetch.ALL, true));
        assertThat(parse("DECLARE c BINARY NO SCROLL CURSOR WITH HOLD FOR SUBSCRIBE v WHERE a AFTER 'x:1'"))
                .isEqualTo(new Statement.DeclareCursor(
                        "c",
                        true,
                        true,
                        new Statement.Subscribe(
                                new Name(null, "v"),
                                new Expression.ColumnName(List.of(), "a"),
                                new Expression.Text("x:1"))));
    }

    @Test
    void bothSyntaxesOfCopyGiveTheSameOptions() {
        assertThat(parse("COPY s.t (a) FROM STDIN WITH CSV HEADER DELIMITER AS ';' FORCE NOT NULL a, b"))
                .isEqualTo(parse("COPY s.t (a) FROM STDIN (FORMAT csv, HEADER, DELIMITER ';', FORCE_NOT_NULL (a, b))"));
        assertThat(parse("COPY s.t (a, b) TO STDOUT"))
                .hasToString(parse("COPY (SELECT a, b FROM s.t) TO STDOUT")
                        .toString()
                        .replace("heirs=ALL", "heirs=PARTITIONS"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 'a",
                "SELECT \"a",
                "SELECT /* /* */",
                "SELECT $a$ $b$",
                "SELECT (",
                "SELECT 1 SELECT 2, FROM",
                "SELECT 0x",
                "BEGIN NOW",
                "SET a",
                "\0"
            })
    void malformedTextIsASyntaxError(String text) {
        assertThatThrownBy(() -> Sql.parse(text))
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.SYNTAX_ERROR));
    }
}
