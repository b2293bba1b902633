package io.freshet.controller;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.CatalogDelta;
import io.freshet.catalog.Restoration;
import io.freshet.catalog.ViewLocks;
import io.freshet.consensus.ReplicatedGroup;
import io.freshet.consensus.write.Stamp;
import io.freshet.controller.protocol.CatalogWrites;
import io.freshet.core.Frontier;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where the leader checks each change to the catalog, and logs the entries that result. Changes take turns in the order in which
 * they came, since each is checked against the catalog that the last has left.
 */
final class CatalogDesk {
    private static final SqlError TOO_BIG = new SqlError(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the definitions that one transaction changes may take at most " + (ReplicatedGroup.MAX_COMMAND_BYTES >> 20)
                    + " MiB");

    private record Turn(Supplier<Command.CommitCatalog> command, Consumer<Effect> then) {}

    private final ControllerState state;
    private final BiConsumer<Command, Consumer<Effect>> proposer;
    private final CatalogBudget budget;

    private final Deque<Turn> waiting = new ArrayDeque<>();
    private boolean isChanging;

    CatalogDesk(ControllerState state, long limitBytes, BiConsumer<Command, Consumer<Effect>> proposer) {
        this.budget = new CatalogBudget(limitBytes);
        this.state = state;
        this.proposer = proposer;
    }

    /** A client's change that is refused still goes through the log, since an earlier leader may have let it in. */
    void write(long writer, CatalogWrites.Change change, Consumer<CatalogWrites.Reply> answer) {
        take(
                () -> {
                    Command.CommitCatalog command = commandFor(writer, whole(change), state.catalog(), after -> {
                        if (!Boolean.TRUE.equals(change.restored())) {
                            budget.check(state.catalog(), change.changes(), after);
                        }
                    });
                    return Command.CODEC.encode(command).length <= ReplicatedGroup.MAX_COMMAND_BYTES
                            ? command
                            : refusal(writer, change, TOO_BIG);
                },
                effect -> answer.accept(replyTo(change.stamp().id(), effect)));
    }

    /** A replacement that commits beside anything else must never be given up, or shown later than the rest. */
    private CatalogWrites.Change whole(CatalogWrites.Change change) {
        List<CatalogChange> changes = new ArrayList<>(change.changes());
        if (!CatalogChange.onlyReplace(changes)
                && changes.stream().anyMatch(CatalogChange.ReplaceView.class::isInstance)) {
            changes.add(new CatalogChange.SwitchAtOnce());
        }
        return new CatalogWrites.Change(change.stamp(), changes, change.known(), change.restored());
    }

    /** Makes a change of the controller's own, unless that has been overtaken, and calls back either way. */
    void change(List<CatalogChange> changes, Runnable then) {
        change(_ -> changes, then);
    }

    /** Likewise, for changes that follow from the catalog as it is when their turn comes. */
    void change(Function<Catalog, List<CatalogChange>> changes, Runnable then) {
        take(() -> commandFor(changes.apply(state.catalog()), null, state.catalog()), _ -> then.run());
    }

    void switchViews(Command.SwitchViews views, Runnable then) {
        take(() -> commandFor(views, state.catalog()), _ -> then.run());
    }

    static Command.CommitCatalog commandFor(
            long writer, CatalogWrites.Change change, Catalog before, Consumer<Catalog> check) {
        if (change.changes().isEmpty() || change.stamp().attempt() == Stamp.Attempt.INQUIRY) {
            return new Command.CommitCatalog(null, CatalogReceipts.Request.of(writer, change, before), null, null);
        }
        try {
            ViewLocks.require(before, change.changes());
            Catalog after = Boolean.TRUE.equals(change.restored())
                    ? Restoration.apply(before, change.changes())
                    : before.apply(change.changes());
            check.accept(after);
            return new Command.CommitCatalog(
                    CatalogDelta.between(before, after), CatalogReceipts.Request.of(writer, change, after), null, null);
        } catch (SqlException e) {
            return refusal(writer, change, e.error());
        }
    }

    /** Where the switch lies among the moments shows only once it is applied. */
    static Command.CommitCatalog commandFor(Command.SwitchViews views, Catalog before) {
        Map<Long, Frontier> frontiers = new TreeMap<>();
        views.drafts().forEach(draft -> frontiers.put(draft, Frontier.EMPTY));
        return commandFor(List.of(new CatalogChange.SwitchViews(0, frontiers)), views, before);
    }

    static Command.CommitCatalog commandFor(
            List<CatalogChange> changes, Command.@Nullable SwitchViews views, Catalog before) {
        try {
            return new Command.CommitCatalog(CatalogDelta.between(before, before.apply(changes)), null, null, views);
        } catch (SqlException e) {
            return new Command.CommitCatalog(null, null, e.error(), null);
        }
    }

    private static Command.CommitCatalog refusal(long writer, CatalogWrites.Change change, SqlError reason) {
        return new Command.CommitCatalog(
                null, new CatalogReceipts.Request(writer, change.stamp(), change.known(), List.of()), reason, null);
    }

    private void take(Supplier<Command.CommitCatalog> command, Consumer<Effect> then) {
        waiting.add(new Turn(command, then));
        proceed();
    }

    private void proceed() {
        while (!isChanging && !waiting.isEmpty()) {
            Turn turn = waiting.remove();
            Command.CommitCatalog command = turn.command.get();
            isChanging = command.delta() != null;

            proposer.accept(
                    command,
                    !isChanging
                            ? turn.then
                            : turn.then.andThen(_ -> {
                                isChanging = false;
                                proceed();
                            }));
        }
    }

    private static CatalogWrites.Reply replyTo(long request, Effect effect) {
        return switch (effect) {
            case Effect.CatalogChanged changed ->
                new CatalogWrites.Changed(request, changed.delta().version());
            case Effect.CatalogRefused refused -> new CatalogWrites.Refused(request, refused.error());
            default -> ((Effect.Answered) effect).reply();
        };
    }
}
