package io.freshet.postgres.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.connect.api.Edits;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.postgres.decode.BlockFile;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimDisk;
import io.freshet.sim.Simulation;
import io.freshet.source.log.Changes;
import java.util.List;
import org.junit.jupiter.api.Test;

class BacklogTest {
    private static final int VALUE_BYTES = 200_000;

    private final Simulation sim = new Simulation(1, SimClusters.of(List.of(), 1, 1, 1));
    private final SimDisk disk =
            sim.node(sim.config().names(Role.WORKER).getFirst()).disk();
    private final Backlog backlog = new Backlog(new BlockFile(disk, 1000));

    @Test
    void editsThatTheDiskHasDamagedAreNeverGivenAndOnlyALaterSnapshotWillDo() {
        Changes added = edit();
        backlog.add(10, added);
        assertThat(backlog.next(true)).hasSizeGreaterThan(VALUE_BYTES);
        assertThat(backlog.isCompleteSince(5)).isTrue();
        backlog.close();

        Backlog damaged = new Backlog(new BlockFile(disk, 1000));
        damaged.add(20, added);
        disk.flipBit(BlockFile.FOLDER);
        assertThat(damaged.next(true)).isNull();
        assertThat(damaged.isCompleteSince(20)).isFalse();
        assertThat(damaged.isCompleteSince(21)).isTrue();
    }

    @Test
    void editsThatTheDiskHasNoRoomForAreGivenUp() {
        disk.setCapacity(3 * VALUE_BYTES);
        for (int committed = 1; committed <= 4; committed++) {
            backlog.add(committed, edit());
        }
        assertThat(backlog.isCompleteSince(3)).isFalse();
        assertThat(backlog.isCompleteSince(4)).isTrue();
        assertThat(backlog.next(true)).hasSizeGreaterThan(VALUE_BYTES);
        assertThat(backlog.next(true)).isNull();
    }

    private static Changes edit() {
        RowBuilder edit = new RowBuilder();
        Edits.insert(
                edit,
                1,
                Slice.of(new RowBuilder().addWord(1)),
                Slice.of(new RowBuilder().addBytes(new byte[VALUE_BYTES])));
        Changes added = Changes.of(edit.toBytes());
        added.next();
        return added;
    }
}
