package io.freshet.mysql.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.ServerUrl;
import io.freshet.connect.api.Stall;
import io.freshet.mysql.server.Channels;
import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.server.Settings;
import io.freshet.mysql.server.Sighting;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Which server is the primary, when {@code read_only} doesn't tell. */
class SurveyTest {
    private static final String A = "aaaaaaaa-0000-0000-0000-000000000000";
    private static final String B = "bbbbbbbb-0000-0000-0000-000000000000";
    private static final String GROUP = "cccccccc-0000-0000-0000-000000000000";

    @Test
    void aMemberThatItsGroupHasLeftBehindIsNoPrimary() throws Stall {
        assertThat(primary(A, writable(A, GROUP + ":1-5", false), writable(B, GROUP + ":1-6", false)))
                .isEqualTo(B);
    }

    @Test
    void aWritableReplicaIsNoPrimaryEvenIfItWasAskedLater() throws Stall {
        for (String had : List.of(":1-4", ":1-5", ":1-6")) {
            assertThat(primary(B, writable(A, A + ":1-5", false), writable(B, A + had, true)))
                    .isEqualTo(A);
        }
    }

    @Test
    void ofTwoThatFollowEachOtherItKeepsToTheOneThatHasWritten() throws Stall {
        assertThat(primary(A, writable(A, A + ":1-5", true), writable(B, A + ":1-6", true)))
                .isEqualTo(A);
    }

    @Test
    void aPromotedServerTakesOverWithItsFirstCommit() throws Stall {
        assertThat(primary(A, writable(A, A + ":1-5", false), writable(B, A + ":1-5," + B + ":1", false)))
                .isEqualTo(B);
    }

    @Test
    void twoThatHaveBothWrittenAreWaitedOut() {
        assertThatThrownBy(() -> primary(A, writable(A, A + ":1-6", false), writable(B, A + ":1-5," + B + ":1", false)))
                .hasMessageContaining("several listed servers take writes");
    }

    @Test
    void aWritableReplicaDoesNotStandInForAPrimaryThatIsSilent() throws Stall {
        Survey survey = new Survey(List.of(writable(B, A + ":1-5", true)), List.of("a does not answer"));
        assertThatThrownBy(() -> survey.primary(Gtids.NONE, seen -> seen.uuid().equals(A), Set.of()))
                .hasMessageContainingAll("a does not answer", "STOP REPLICA");
        assertThat(survey.primary(Gtids.NONE, seen -> seen.uuid().equals(B), Set.of())
                        .uuid())
                .isEqualTo(B);
    }

    @Test
    void twoThatHaveBothWrittenAreWaitedOutThoughOnlyOneHasAllThatWasTaken() {
        Survey survey = new Survey(
                List.of(writable(A, A + ":1-6", false), writable(B, A + ":1-5," + B + ":1", false)), List.of());
        assertThatThrownBy(() -> survey.primary(
                        Gtids.parse(A + ":1-6"), seen -> seen.uuid().equals(A), Set.of()))
                .hasMessageContaining("several listed servers take writes");
    }

    @Test
    void aDeposedPrimaryDoesNotTakeOverByTheCommitsThatAFailoverLost() {
        Survey survey = new Survey(List.of(writable(A, A + ":1-6", false), writable(B, A + ":1-5", false)), List.of());
        assertThatThrownBy(() -> survey.primary(
                        Gtids.parse(A + ":1-5"), seen -> seen.uuid().equals(B), Set.of(A)))
                .hasMessageContaining("several listed servers take writes");
    }

    private static String primary(String last, Sighting... answering) throws Stall {
        return new Survey(List.of(answering), List.of())
                .primary(Gtids.NONE, seen -> seen.uuid().equals(last), Set.of())
                .uuid();
    }

    private static Sighting writable(String uuid, String executed, boolean replicates) {
        Channels channels = new Channels(replicates, false, Gtids.NONE);
        return new Sighting(
                new ServerUrl(uuid, 3306, "shop", "freshet", "", Map.of()),
                uuid,
                true,
                true,
                Gtids.parse(executed),
                Gtids.parse(executed),
                Gtids.NONE,
                new Settings(true, List.of(), List.of(), true, true, false, GROUP, channels),
                channels,
                0,
                0);
    }
}
