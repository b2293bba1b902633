package io.freshet.store.serve;

import io.freshet.consensus.Bookmark;
import io.freshet.runtime.net.Link;
import io.freshet.store.protocol.Administration;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.Result;
import io.freshet.store.shard.Shard;
import org.jspecify.annotations.Nullable;

/** Proposes the controller's commands, and tells it how far the shard has got with a move. */
final class ControlSession implements Link.Listener<Administration.Order> {
    private final Leadership leadership;
    private final Link<Administration.Notice> link;
    private long toldOfMap = -1;
    private boolean recalled;
    private @Nullable Bookmark told;
    private Command.@Nullable Doubt toldOfDoubt;

    ControlSession(Leadership leadership, Link<Administration.Notice> link) {
        this.leadership = leadership;
        this.link = link;
    }

    @Override
    public void onMessage(Administration.Order order) {
        switch (order) {
            case Administration.Recall recall -> {
                recalled = true;
                leadership.recall(recall.bookmark(), link);
                tellOfDoubt();
            }
            case Administration.Propose(Command command) -> propose(command);
            case Administration.Stopped stopped -> leadership.stoppedViews().stopped(stopped.views());
            case Administration.Witnessed(Bookmark logged) ->
                leadership.stoppedViews().witnessed(logged);
        }
    }

    boolean isOpen() {
        return link.isOpen();
    }

    void tellOf(Bookmark reached) {
        if (recalled && link.isWritable() && !reached.equals(told)) {
            told = reached;
            link.send(new Administration.Reached(reached));
        }
    }

    /** The answer counts on the check of the bookmark, so it is asked for only after that, and after any reopening. */
    void tellOfDoubt() {
        Command.Doubt doubt = leadership.doubtToAnswer();
        if (recalled && doubt != null && !doubt.equals(toldOfDoubt)) {
            toldOfDoubt = doubt;
            link.send(new Administration.InDoubt(doubt));
        }
    }

    private void propose(Command command) {
        leadership.propose(command, result -> {
            if (command instanceof Command.Inherit inherit && result instanceof Result.Applied) {
                link.send(new Administration.Inherited(inherit.mapVersion()));
            }
            if (command instanceof Command.Declare) {
                link.send(new Administration.Declared(
                        leadership.shard().directory().catalogVersion()));
            }
            tellOfDoubt();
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
            link.send(new Administration.Mapped(
                    toldOfMap,
                    shard.directory().legacy(),
                    shard.floor(),
                    shard.parking().validated()));
        }
    }
}
