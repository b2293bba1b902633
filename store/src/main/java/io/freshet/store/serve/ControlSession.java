package io.freshet.store.serve;

import io.freshet.runtime.net.Link;
import io.freshet.store.protocol.Administration;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.Result;
import io.freshet.store.shard.Shard;

/** Proposes the controller's commands, and tells it how far the shard has got with a move. */
final class ControlSession implements Link.Listener<Command> {
    private final Leadership leadership;
    private final Link<Administration.Notice> link;
    private long toldOfMap = -1;

    ControlSession(Leadership leadership, Link<Administration.Notice> link) {
        this.leadership = leadership;
        this.link = link;
    }

    @Override
    public void onMessage(Command command) {
        leadership.propose(command, result -> {
            if (command instanceof Command.Inherit inherit && result instanceof Result.Applied) {
                link.send(new Administration.Inherited(inherit.mapVersion()));
            }
            if (!leadership.isSealed()) {
                leadership.releaseThoseAwaitingReopen();
                tellOfMap();
            }
        });
    }

    private void tellOfMap() {
        Shard shard = leadership.shard();
        if (toldOfMap < shard.directory().mapVersion()) {
            toldOfMap = shard.directory().mapVersion();
            link.send(new Administration.Mapped(toldOfMap, shard.directory().legacy(), shard.floor()));
        }
    }
}
