package io.freshet.mysql.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.ServerUrl;
import io.freshet.connect.api.Stall;
import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.server.Settings;
import io.freshet.mysql.server.Sighting;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Which server is the primary, when {@code read_only} doesn't tell. */
class SurveyTest {
    private static final String A = "aaaaaaaa-0000-0000-0000-000000000000";
    private static final String B = "bbbbbbbb-0000-0000-0000-000000000000";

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
        assertThatThrownBy(() -> survey.primary(Gtids.NONE, seen -> seen.uuid().equals(A)))
                .hasMessageContainingAll("a does not answer", "STOP REPLICA");
        assertThat(survey.primary(Gtids.NONE, seen -> seen.uuid().equals(B)).uuid())
                .isEqualTo(B);
    }

    private static String primary(String last, Sighting... answering) throws Stall {
        return new Survey(List.of(answering), List.of())
                .primary(Gtids.NONE, seen -> seen.uuid().equals(last))
                .uuid();
    }

    private static Sighting writable(String uuid, String executed, boolean replicates) {
        return new Sighting(
                new ServerUrl(uuid, 3306, "shop", "freshet", "", Map.of()),
                uuid,
                true,
                Gtids.parse(executed),
                Gtids.parse(executed),
                Gtids.NONE,
                new Settings(true, List.of(), List.of(), true, replicates),
                0,
                0);
    }
}
