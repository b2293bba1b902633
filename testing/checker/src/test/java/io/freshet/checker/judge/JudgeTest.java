package io.freshet.checker.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Attempt.Acknowledged;
import io.freshet.checker.judge.Attempt.Outcome;
import io.freshet.checker.judge.Attempt.Refused;
import io.freshet.checker.judge.Attempt.Unknown;
import io.freshet.checker.judge.Ledger.Change;
import io.freshet.checker.model.Books;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.Rows;
import io.freshet.checker.model.Step;
import io.freshet.checker.model.Table;
import io.freshet.checker.model.View;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted histories, each with one flaw or none. In each, account 0 of branch 0 starts with 1000. */
class JudgeTest {
    private static final long TICKET = 7;
    private static final List<Step> DEPOSIT = List.of(new Step.Stamp(0, TICKET), new Step.Add(0, 5));

    private Verdict verdict;
    private Judge judge;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException, SQLException {
        verdict = new Verdict(folder.resolve("record.gz"), new PrintWriter(Writer.nullWriter()));
        judge = new Judge(Frontier.parse("carriers:1,orders:1,shipments:1"), verdict);
    }

    @AfterEach
    void close() throws SQLException {
        judge.close();
        verdict.close();
    }

    @Test
    void passesRightRowsAtEachFrontier() throws SQLException {
        commit("orders");
        seePairs("orders:1,shipments:1", 0);
        seePairs("orders:2,shipments:1", 5);
        assertThat(broken()).isEmpty();
        assertThat(verdict.checked()).containsEntry(Promise.REAL_MOMENT, 2L);
    }

    @Test
    void catchesAChangeAppliedTwice() throws SQLException {
        commit("orders");
        seePairs("orders:2,shipments:1", 10);
        assertThat(broken()).containsExactly(Promise.EXACT);
    }

    @Test
    void catchesExactRowsAtAFrontierThatNeverExisted() throws SQLException {
        commit("orders");
        Pause.millis(1);
        commit("shipments");
        seePairs("orders:1,shipments:2", -5);
        assertThat(broken()).containsExactly(Promise.REAL_MOMENT);
    }

    @Test
    void allowsEitherOrderOfOverlappingCommitsButNotBoth() throws SQLException {
        Attempt first = judge.ledger("orders").sending(TICKET, DEPOSIT);
        commit("shipments");
        judge.ledger("orders").answered(first, new Acknowledged(2));
        judge.ledger("orders").logged(2, logRows(1005));
        seePairs("orders:1,shipments:2", -5);
        assertThat(broken()).isEmpty();
        seePairs("orders:2,shipments:1", 5);
        assertThat(broken()).contains(Promise.ORDERED);
    }

    @Test
    void catchesAFrontierThatGoesBack() throws SQLException {
        commit("orders");
        seePairs("orders:2,shipments:1", 5);
        seePairs("orders:1,shipments:1", 0);
        assertThat(broken()).containsExactly(Promise.FORWARD);
    }

    @Test
    void holdsBackASightingThatTheLogHasNotReached() throws SQLException {
        seePairs("orders:2,shipments:1", 5);
        assertThat(judge.catchUp()).hasSize(1);
    }

    @Test
    void catchesALostCommit() throws SQLException {
        send("orders", new Acknowledged(2));
        judge.ledger("orders").readUpTo(2);
        assertThat(broken()).containsExactly(Promise.SAVED_ONCE);
    }

    @Test
    void catchesARefusedCommitInTheLog() throws SQLException {
        send("orders", new Refused("40001"));
        judge.ledger("orders").logged(2, logRows(1005));
        assertThat(broken()).containsExactly(Promise.SAVED_ONCE);
    }

    @Test
    void letsAnUnknownOutcomeLandOnceOnly() throws SQLException {
        send("orders", new Unknown("40003"));
        judge.ledger("orders").logged(2, logRows(1005));
        assertThat(broken()).isEmpty();
        judge.ledger("orders").logged(3, logRows(1010));
        assertThat(broken()).containsExactly(Promise.SAVED_ONCE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void catchesADoubtfulCommitOnlyAfterOneSentSinceItsError(boolean isSentAfterError) throws SQLException {
        Ledger ledger = judge.ledger("orders");
        Attempt doubtful = ledger.sending(TICKET, DEPOSIT);
        Attempt other = ledger.sending(8, List.of(new Step.Stamp(1, 8)));
        ledger.answered(doubtful, new Unknown("40003", other.sentAt() + (isSentAfterError ? -1 : 1)));
        ledger.answered(other, new Acknowledged(2));
        ledger.logged(2, List.of(new Change(Table.WRITERS, List.of(1L, 0L, 0L), List.of(1L, 8L, 1L))));
        ledger.logged(3, logRows(1005));
        assertThat(broken()).isEqualTo(isSentAfterError ? Set.of(Promise.NEVER_LATE) : Set.of());
    }

    @ParameterizedTest
    @CsvSource({
        "committed,true,true",
        "committed,false,false",
        "aborted,true,false",
        "aborted,false,true",
        ",true,false"
    })
    void comparesAStatusWithTheLog(String status, boolean lands, boolean isRight) throws SQLException {
        Ledger ledger = judge.ledger("orders");
        Attempt attempt = ledger.sending(TICKET, DEPOSIT);
        ledger.answered(attempt, new Unknown("40003"));
        judge.inquiries().told("test", new Inquiries.Inquiry("1", ledger, attempt), status);
        judge.catchUp();
        if (lands) {
            ledger.logged(2, logRows(1005));
        }
        judge.conclude();
        assertThat(broken()).isEqualTo(isRight ? Set.of() : Set.of(Promise.XACT_STATUS));
    }

    /** Half a minute after the only commit, the frontier without it is at least that old, and that with it at most. */
    @ParameterizedTest
    @CsvSource({
        "orders:1,orders:1,5900,false",
        "orders:1,orders:1,30000,true",
        "orders:1,orders:2,5900,true",
        "orders:2,orders:2,5900,true",
        "orders:2,orders:2,60000,false"
    })
    void boundsALagByTheCommitsAroundItsFrontier(String frontier, String latest, long millis, boolean isRight)
            throws SQLException {
        commit("orders");
        long later = System.nanoTime() + Duration.ofSeconds(30).toNanos();
        judge.told(new ReportedLag(
                "test",
                ReportedLag.Route.CATALOG,
                "v",
                Frontier.parse(frontier),
                Frontier.parse(latest),
                millis,
                later,
                later));
        assertThat(broken()).isEqualTo(isRight ? Set.of() : Set.of(Promise.TRUE_LAG));
    }

    @Test
    void catchesALogThatDiffersFromWhatWasSent() throws SQLException {
        send("orders", new Acknowledged(2));
        judge.ledger("orders").logged(2, logRows(1006));
        assertThat(broken()).containsExactly(Promise.SERIALIZABLE);
    }

    private void commit(String source) {
        send(source, new Acknowledged(2));
        judge.ledger(source).logged(2, logRows(1005));
    }

    private void send(String source, Outcome outcome) {
        Ledger ledger = judge.ledger(source);
        ledger.answered(ledger.sending(TICKET, DEPOSIT), outcome);
    }

    private static List<Change> logRows(long balance) {
        return List.of(
                new Change(Table.WRITERS, List.of(0L, 0L, 0L), List.of(0L, TICKET, 1L)),
                new Change(Table.ACCOUNTS, List.of(0L, 0L, 1000L), List.of(0L, 0L, balance)));
    }

    private void seePairs(String frontier, long difference) {
        long pairs = Books.opening().accounts().values().stream()
                .filter(account -> account.branch() == 0)
                .count();
        Rows rows = new Rows(Map.of("0\t" + pairs + "\t" + difference, 1L));
        judge.saw(
                new Sighting("test", View.PAIRS, 0, Frontier.parse(frontier), rows),
                Promise.FORWARD,
                judge.published(View.PAIRS));
    }

    private Set<Promise> broken() throws SQLException {
        judge.catchUp();
        return verdict.violations().keySet();
    }
}
