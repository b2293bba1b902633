package io.freshet.postgres.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Stall;
import io.freshet.connect.api.Standing;
import io.freshet.postgres.server.History;
import io.freshet.postgres.server.PostgresSourceOptions;
import io.freshet.postgres.server.Slot;
import io.freshet.postgres.server.Timeline;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SurveyTest {
    private static final History HISTORY = new History(new Timeline(1, 1), List.of());
    private static final Provenance ORIGIN =
            new Provenance(HISTORY.timeline(), 0, 0, null, null, List.of(), null, null, null);
    private static final Standing LOG = new Standing(10, 10, ORIGIN.toOrigin(), null, Map.of(), null, null, null);

    private final Sighting standby = new Sighting(server("first"), HISTORY, true, 20, null, false, true, 1, 1, 0);
    private final Sighting primary = new Sighting(
            server("second"), HISTORY, false, 20, new Slot.State(false, 1, 0, false), false, true, 2, 1, 0);

    @Test
    void aPrimaryThatTakesAnySynchronousStandbyGivesWayToOneThoughItHasTheOnlySlot() throws Stall {
        Survey.Choice choice = choose(List.of(standby, primary));
        assertThat(choice.from()).isEqualTo(standby);
        assertThat(choice.snapshotReason()).isNotNull();
        assertThatThrownBy(() -> choose(List.of(primary))).hasMessageContaining("synchronous standby");
    }

    private Survey.Choice choose(List<Sighting> answering) throws Stall {
        SourceDef source = PostgresSourceOptions.define(1, "s", List.of(standby.server(), primary.server()), "p");
        return Survey.of(source, answering, answering, List.of(), ORIGIN, (_, _) -> false)
                .choose(LOG, false);
    }

    private static ServerUrl server(String host) {
        return new ServerUrl(host, 5432, "db", "user", "", Map.of());
    }
}
