package io.freshet.gateway.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CopyLoaderTest {
    private static final TableDef TABLE = new TableDef(
            1,
            "s",
            "parts",
            List.of(
                    new ColumnDef("name", SqlType.TEXT, true, null),
                    new ColumnDef("count", SqlType.INT4, false, Exprs.int4(9))),
            List.of(0));

    private static String load(String options, byte[] data) {
        String whole = Copies.text(TABLE, Copies.load(TABLE, options, data, Integer.MAX_VALUE / 2));
        assertThat(Copies.text(TABLE, Copies.load(TABLE, options, data, 1))).isEqualTo(whole);
        return whole;
    }

    private static CopyException failure(String options, String data) {
        return catchThrowableOfType(CopyException.class, () -> load(options, data.getBytes(UTF_8)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,count\nbolt,1\nnut,\n",
                "name,count\r\nbolt,1\r\nnut,",
                "name,count\rbolt,1\rnut,\r",
                "name,count\r\nbolt,1\nnut,\r\n",
                "\uFEFFName,COUNT\nbolt,1\nnut,\n",
                "\nname,count\n\nbolt,1\n,\n  \nnut,\n\n",
                "name,count\nbolt,1\nnut,\n\\.\n"
            })
    void readsAFileAsPeopleSaveIt(String data) {
        assertThat(load("FORMAT csv, HEADER match", data.getBytes(UTF_8))).isEqualTo("bolt\t1\nnut\t\\N\n");
    }

    @Test
    void namesTheLineAndColumnOfABadValue() {
        CopyException failure = failure("FORMAT csv", "\"two\nlines\",1\nnut,many\n");
        assertThat(failure.error().state()).isEqualTo(SqlState.INVALID_TEXT_REPRESENTATION);
        assertThat(failure.place()).isEqualTo("COPY parts, line 3, column count: \"many\"");
        assertThat(failure("FORMAT text", "a\t1\n\\N\t2\n").place()).isEqualTo("COPY parts, line 2, column name");
    }

    @Test
    void saysWhatIsProbablyWrong() {
        assertThat(failure("FORMAT csv", "name,count\n").error().detail()).contains("HEADER");
        assertThat(failure("FORMAT csv", "bolt;1\n").error().detail()).contains("DELIMITER");
        assertThatThrownBy(() -> load("FORMAT csv", "\uFEFFbolt,1".getBytes(UTF_16LE)))
                .hasMessageContaining("UTF-16");
    }

    @Test
    void neverMisreadsSilently() {
        assertThat(failure("FORMAT csv, HEADER", "count,name\n1,2\n")).hasMessageContaining("column name mismatch");
        assertThat(failure("FORMAT csv", "a,1\n\\.\nb,2\n")).hasMessageContaining("data follows");
        assertThat(failure("FORMAT csv", "a,1\nb\r,2\n")).hasMessageContaining("carriage return");
        assertThat(failure("FORMAT csv", "a,1\rb,2\n")).hasMessageContaining("carriage return");
        assertThat(failure("FORMAT csv, DEFAULT 'D'", "a,1\nD,2\n")).hasMessageContaining("default marker");
        assertThatThrownBy(() -> load("FORMAT csv", "é,1".getBytes(ISO_8859_1))).hasMessageContaining("UTF8");
    }

    @ParameterizedTest
    @ValueSource(strings = {",\nbolt,1\nnut,2\n", "\nbolt,1\n", " \r\nbolt,1\r\n"})
    void neverTakesARowForTheHeaderOfAFileWhoseHeaderIsEmpty(String data) {
        assertThat(failure("FORMAT csv, HEADER", data)).hasMessageContaining("header line is empty");
    }

    @Test
    void refusesAByteThatTheEncodingLacks() {
        CopyException failure = failure("FORMAT csv, ENCODING 'WIN1252'", "bolt,1\nÁlvaro,2\n");
        assertThat(failure.error().state()).isEqualTo(SqlState.UNTRANSLATABLE_CHARACTER);
        assertThat(failure.place()).isEqualTo("COPY parts, line 2");
    }

    @Test
    void anEndMarkerThatCouldBeARowIsRefused() {
        byte[] data = "1\n\\.\n".getBytes(UTF_8);
        TableDef texts = new TableDef(2, "s", "texts", List.of(ColumnDef.of("name", SqlType.TEXT)), List.of(0));
        assertThatThrownBy(() -> Copies.load(texts, "FORMAT csv", data, 1)).hasMessageContaining("may be a value");
        TableDef numbers = new TableDef(3, "s", "numbers", List.of(ColumnDef.of("n", SqlType.INT4)), List.of(0));
        assertThat(Copies.text(numbers, Copies.load(numbers, "FORMAT csv", data, 1)))
                .isEqualTo("1\n");
    }

    @Test
    void takesDefaultsAndOtherEncodings() {
        assertThat(load("DEFAULT 'd', ENCODING 'latin1'", "é\td".getBytes(ISO_8859_1)))
                .isEqualTo("é\t9\n");
    }

    @Test
    void refusesARowThatNeverEnds() {
        byte[] endless = ("\"" + "x".repeat(RecordReader.MAX_RECORD_BYTES)).getBytes(UTF_8);
        assertThatThrownBy(() -> Copies.load(TABLE, "FORMAT csv", endless, 4096))
                .hasMessageContaining("over the limit");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            quoteCharacter = '`',
            value = {
                "FORMAT xml; 22023",
                "DELIMITER 'ab'; 0A000",
                "DELIMITER 'n'; 22023",
                "QUOTE '|'; 0A000",
                "FORMAT csv, DELIMITER '\"'; 22023",
                "FORMAT csv, NULL ','; 22023",
                "FORMAT csv, FORCE_NULL (other); 42P10",
                "FORMAT csv, FORCE_QUOTE *; 0A000",
                "HEADER, HEADER; 42601",
                "SPEED 3; 42601"
            })
    void refusesBadOptions(String options, String code) {
        assertThatThrownBy(() -> load(options, new byte[0]))
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.state().code()).isEqualTo(code));
    }

    @Property
    void anyBytesAreLoadedOrRefused(@ForAll CopyOptions.Format format, @ForAll @Size(max = 60) byte[] tail) {
        String header = format == CopyOptions.Format.BINARY ? "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0" : "";
        byte[] data = (header + new String(tail, ISO_8859_1)).getBytes(ISO_8859_1);
        Throwable thrown = catchThrowable(() -> load("FORMAT " + format, data));
        assertThat(thrown)
                .satisfiesAnyOf(t -> assertThat(t).isNull(), t -> assertThat(t).isInstanceOf(CopyException.class));
    }
}
