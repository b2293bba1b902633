package io.freshet.gateway.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.SourceDef;
import io.freshet.core.SqlException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsTest {
    private final Settings settings =
            new Settings(Map.of("statement_timeout", "2s", "TimeZone", "Asia/Tokyo"), _ -> true);

    private Map<String, String> reported() {
        Map<String, String> values = new HashMap<>();
        settings.report(values::put);
        return values;
    }

    @Test
    void anAwaitedPositionOutlastsARollbackButNotItsSourceOrAReset() {
        SourceDef source = new SourceDef(100, "k", "kafka", List.of());
        settings.minFrontier().noteAwaited(source, 24);
        settings.endTransaction(false);

        assertThat(awaitedWith(source)).isEqualTo("k:24").isEqualTo(settings.get("freshet.min_frontier"));
        assertThat(awaitedWith(new SourceDef(101, "k", "kafka", List.of()))).isEmpty();
        settings.minFrontier().noteAwaited(source, 25);
        settings.set("freshet.min_frontier", null, false);
        assertThat(awaitedWith(source)).isEmpty();
    }

    private String awaitedWith(SourceDef source) {
        return settings.minFrontier()
                .awaitedIn(Catalog.empty(List.of()).apply(new CatalogChange.CreateSource(source)))
                .toString();
    }

    @ParameterizedTest
    @CsvSource({
        "statement_timeout, 1500, 1500ms",
        "STATEMENT_TIMEOUT, 120 s, 2min",
        "statement_timeout, 0.5s, 500ms",
        "statement_timeout, 0, 0",
        "freshet.progress_interval, 2s, 2000",
        "freshet.min_frontier, 'b:2,a:1', 'a:1,b:2'",
        "timezone, etc/utc, Etc/UTC",
        "timezone, -7, <-07>+07",
        "datestyle, ISO, 'ISO, MDY'",
        "synchronous_commit, TRUE, on",
        "client_min_messages, info, info",
        "my.own, Anything, Anything"
    })
    void showsValuesInTheirUsualSpelling(String name, String value, String shown) {
        settings.set(name, value, false);
        assertThat(settings.get(name)).isEqualTo(shown);
    }

    @ParameterizedTest
    @CsvSource({
        "statement_timeout, -1, 22023",
        "statement_timeout, 999d, 22023",
        "freshet.min_frontier, orders, 22023",
        "freshet.min_frontiers, a:1, 42704",
        "freshet.last_commit, a:1, 55P02",
        "extra_float_digits, 0, 0A000",
        "extra_float_digits, 4, 22023",
        "transaction_read_only, , 0A000",
        "nonsense, 1, 42704",
        "transaction_timeout, 5s, 0A000",
        "Work_Mem, , 0A000",
        "timezone, Asia/Nowhere, 22023",
        "datestyle, 'ISO, DMY', 0A000"
    })
    void refusesWhatItCannotHonour(String name, String value, String code) {
        assertThatThrownBy(() -> settings.set(name, value, false))
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.state().code()).isEqualTo(code));
    }

    @Test
    void aSettingThatOnlyPostgresHasCannotBeRead() {
        assertThatThrownBy(() -> settings.get("shared_buffers")).hasMessageContaining("is not supported");
        assertThatThrownBy(() -> settings.get("shared_bufers")).hasMessageContaining("unrecognized");
    }

    @Test
    void transactionsKeepOrUndoChanges() {
        settings.set("statement_timeout", "5", false);
        settings.set("statement_timeout", "6", true);
        assertThat(settings.statementTimeoutMillis()).isEqualTo(6);
        settings.endTransaction(true);
        assertThat(settings.statementTimeoutMillis()).isEqualTo(5);
        settings.set("statement_timeout", null, false);
        assertThat(settings.statementTimeoutMillis()).isEqualTo(2000);
        settings.endTransaction(false);
        assertThat(settings.statementTimeoutMillis()).isEqualTo(5);
    }

    @Test
    void aNameThatWasSetStaysDefined() {
        settings.set("app.local", "7", true);
        settings.endTransaction(true);
        Runnable savepoint = settings.undo();
        settings.set("app.undone", "7", false);
        savepoint.run();
        settings.set("app.reset", "7", false);
        settings.resetAll();
        settings.endTransaction(false);

        assertThat(List.of("app.local", "App.Undone", "app.reset"))
                .map(settings::get)
                .containsOnly("");
        assertThat(settings.find("app.never")).isEmpty();
    }

    @Test
    void aSettingThatOnlyPostgresHasIsNotMissing() {
        assertThat(List.of("WAL_LEVEL", "TimeZone")).allMatch(settings::exists);
        assertThat(List.of("app.never", "wal_leve")).noneMatch(settings::exists);
    }

    @Test
    void aRerunDoesNotSeeTheNamesOfItsFirstTry() {
        Runnable restart = settings.rewind();
        settings.set("app.tried", "7", false);
        settings.endTransaction(false);
        restart.run();

        assertThat(settings.find("app.tried")).isEmpty();
    }

    @Test
    void reportsEverythingAtFirstAndThenOnlyChanges() {
        assertThat(reported()).contains(entry("TimeZone", "Asia/Tokyo"), entry("freshet.last_commit", ""));
        settings.record(Setting.LAST_COMMIT, "orders:7");
        settings.endTransaction(false);
        assertThat(reported()).containsExactly(entry("freshet.last_commit", "orders:7"));
        assertThat(reported()).isEmpty();
    }

    @Test
    void readsStartupOptions() {
        assertThat(StartupOptions.parse("-c a.b=1  -ca.c=two\\ words --lock-timeout=3"))
                .containsExactly(entry("a.b", "1"), entry("a.c", "two words"), entry("lock_timeout", "3"));
    }
}
