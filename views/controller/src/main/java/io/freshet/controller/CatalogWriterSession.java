package io.freshet.controller;

import io.freshet.consensus.client.Permit;
import io.freshet.consensus.client.WriterLink;
import io.freshet.consensus.write.Stamp;
import io.freshet.controller.protocol.CatalogWrites;
import io.freshet.runtime.net.Link;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The leader's end of a catalog writer's session. It lets a change into the log only under the writer's lease. */
final class CatalogWriterSession implements Link.Listener<CatalogWrites.Change> {
    private final WriterLink<CatalogWrites.Reply> link;
    private final Consumer<CatalogWrites.Change> log;
    private final Map<Long, CatalogWrites.Change> unleased = new LinkedHashMap<>();
    private final Runnable retry = this::proceed;

    CatalogWriterSession(WriterLink<CatalogWrites.Reply> link, Consumer<CatalogWrites.Change> log) {
        this.link = link;
        this.log = log;
    }

    @Override
    public void onMessage(CatalogWrites.Change change) {
        if (change.stamp().attempt() == Stamp.Attempt.INQUIRY) {
            ask(change);
        } else {
            unleased.put(change.stamp().id(), change);
            proceed();
        }
    }

    @Override
    public void onClosed() {
        unleased.clear();
    }

    private void proceed() {
        for (CatalogWrites.Change change : List.copyOf(unleased.values())) {
            Permit permit = link.admit(change.stamp(), retry);
            if (permit == Permit.GRANTED) {
                unleased.remove(change.stamp().id());
                log.accept(change);
            } else if (permit == Permit.REFUSED) {
                ask(change.inquiry());
            }
        }
    }

    /** An inquiry goes through the log too, which puts it behind any copy that is on its way there. */
    private void ask(CatalogWrites.Change inquiry) {
        unleased.remove(inquiry.stamp().id());
        log.accept(inquiry);
    }
}
