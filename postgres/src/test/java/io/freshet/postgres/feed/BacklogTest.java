package io.freshet.postgres.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.postgres.log.Edits;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimDisk;
import io.freshet.sim.Simulation;
import io.freshet.source.log.Changes;
import java.util.List;
import org.junit.jupiter.api.Test;

class BacklogTest {
    private final Simulation sim = new Simulation(1, SimClusters.of(List.of(), 1, 1, 1));
    private final SimDisk disk =
            sim.node(sim.config().names(Role.WORKER).getFirst()).disk();
    private final Backlog backlog = new Backlog(disk);

    @Test
    void editsThatTheDiskHasDamagedAreNeverGivenAndOnlyALaterSnapshotWillDo() {
        byte[] value = new byte[200_000];
        RowBuilder edit = new RowBuilder();
        Edits.insert(
                edit,
                1,
                Slice.of(new RowBuilder().addWord(1)),
                Slice.of(new RowBuilder().addBytes(value, 0, value.length)));
        Changes added = Changes.of(edit.toBytes());
        added.next();
        backlog.add(10, added);
        assertThat(backlog.next(true)).hasSizeGreaterThan(value.length);
        assertThat(backlog.isCompleteSince(5)).isTrue();
        backlog.close();

        Backlog damaged = new Backlog(disk);
        damaged.add(20, added);
        disk.flipBit(Backlog.FOLDER);
        assertThat(damaged.next(true)).isNull();
        assertThat(damaged.isCompleteSince(20)).isFalse();
        assertThat(damaged.isCompleteSince(21)).isTrue();
    }
}
