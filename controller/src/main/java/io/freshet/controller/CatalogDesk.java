package io.freshet.controller;

import io.freshet.consensus.write.Stamp;
import io.freshet.controller.ControllerState.Command;
import io.freshet.controller.ControllerState.Effect;
import io.freshet.controller.protocol.CatalogWrites;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Takes clients' changes to the log, as far as the catalog has room for them. */
final class CatalogDesk {
    private final ControllerState state;
    private final BiConsumer<Command, Consumer<Effect>> proposer;
    private final CatalogBudget budget;

    CatalogDesk(ControllerState state, long limitBytes, BiConsumer<Command, Consumer<Effect>> proposer) {
        this.budget = new CatalogBudget(limitBytes);
        this.state = state;
        this.proposer = proposer;
    }

    /** A change that is refused is still asked about in the log, since an earlier leader may have let it in. */
    void write(long writer, CatalogWrites.Change change, Consumer<CatalogWrites.Reply> answer) {
        long id = change.stamp().id();
        boolean isInquiry = change.stamp().attempt() == Stamp.Attempt.INQUIRY;
        OptionalLong reserved = isInquiry ? OptionalLong.empty() : reserve(change);
        CatalogWrites.Change logged = reserved.isPresent()
                ? change
                : new CatalogWrites.Change(change.inquiry().stamp(), List.of(), change.known(), null);
        proposer.accept(new Command.WriteCatalog(writer, logged), effect -> {
            reserved.ifPresent(budget::release);
            CatalogWrites.Reply reply = replyTo(id, effect);
            answer.accept(
                    reply instanceof CatalogWrites.NotCommitted && !isInquiry
                            ? new CatalogWrites.Refused(id, budget.refusal())
                            : reply);
        });
    }

    private OptionalLong reserve(CatalogWrites.Change change) {
        return Boolean.TRUE.equals(change.restored())
                ? OptionalLong.of(0)
                : budget.reserve(state.catalog(), change.changes());
    }

    private static CatalogWrites.Reply replyTo(long request, Effect effect) {
        return switch (effect) {
            case Effect.CatalogChanged changed -> new CatalogWrites.Changed(request, changed.version());
            case Effect.CatalogRefused refused -> new CatalogWrites.Refused(request, refused.error());
            default -> ((Effect.Answered) effect).reply();
        };
    }
}
