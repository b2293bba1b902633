package io.freshet.controller;

import io.freshet.consensus.ReplicatedGroup;
import io.freshet.consensus.write.Stamp;
import io.freshet.controller.ControllerState.Command;
import io.freshet.controller.ControllerState.Effect;
import io.freshet.controller.protocol.CatalogWrites;
import io.freshet.core.ClusterVersion;
import io.freshet.core.Frontier;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.CatalogDelta;
import io.freshet.plan.Restoration;
import io.freshet.plan.ViewDef;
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

    /** Finds out which gateways are out of reach, for the changes that none may miss. */
    interface RollCall {
        boolean isNeededFor(CatalogDelta change);

        /** Calls back with those that have not got this version in good time. */
        void take(long version, Consumer<List<String>> then);
    }

    /** @param refusal null if the change needs no roll call, or has had it */
    private record Turn(
            Supplier<Command.CommitCatalog> command,
            Consumer<Effect> then,
            @Nullable Function<SqlError, Command.CommitCatalog> refusal) {}

    private final ControllerState state;
    private final BiConsumer<Command, Consumer<Effect>> proposer;
    private final CatalogBudget budget;
    private final RollCall rollCall;
    private final Deque<Turn> waiting = new ArrayDeque<>();
    private boolean isChanging;
    private boolean isCallingRoll;

    CatalogDesk(
            ControllerState state, long limitBytes, BiConsumer<Command, Consumer<Effect>> proposer, RollCall rollCall) {
        this.rollCall = rollCall;
        this.budget = new CatalogBudget(limitBytes);
        this.state = state;
        this.proposer = proposer;
    }

    /** A client's change that is refused still goes through the log, since an earlier leader may have let it in. */
    void write(long writer, CatalogWrites.Change change, Consumer<CatalogWrites.Reply> answer) {
        take(new Turn(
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
                effect -> answer.accept(replyTo(change.stamp().id(), effect)),
                reason -> refusal(writer, change, reason)));
    }

    /**
     * Before version 6 nothing is filled ahead, so the users of a plain view or function follow it once they are filled. Gateways renew any
     * that are given up, which takes a query that the catalog has.
     */
    private boolean mayFollowLater(List<CatalogChange> changes) {
        List<CatalogChange> rest = changes.stream()
                .filter(each -> !(each instanceof CatalogChange.DefineInlined))
                .toList();
        return ClusterVersion.spoken() < 6
                && CatalogChange.onlyReplace(rest)
                && rest.stream()
                        .allMatch(each ->
                                !(each instanceof CatalogChange.ReplaceView(ViewDef view)) || onlyFollows(view));
    }

    private boolean onlyFollows(ViewDef view) {
        return state.catalog()
                .viewOfRelation(view.relation())
                .filter(present -> present.isWrittenAs(view)
                        && !view.words().editions().containsAll(present.words().editions()))
                .isPresent();
    }

    /** A replacement that commits beside anything else must never be given up, or shown later than the rest. */
    private CatalogWrites.Change whole(CatalogWrites.Change change) {
        List<CatalogChange> changes = new ArrayList<>(change.changes());
        if (!CatalogChange.onlyReplace(changes)
                && !mayFollowLater(changes)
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
        take(new Turn(command, then, null));
    }

    private void take(Turn turn) {
        waiting.add(turn);
        proceed();
    }

    private void proceed() {
        while (!isChanging) {
            Turn turn = waiting.stream()
                    .filter(each -> !isCallingRoll || each.refusal == null)
                    .findFirst()
                    .orElse(null);
            if (turn == null) {
                return;
            }

            waiting.remove(turn);
            Command.CommitCatalog command = turn.command.get();
            CatalogDelta delta = command.delta();
            isChanging = delta != null;
            if (delta != null && turn.refusal != null && rollCall.isNeededFor(delta)) {
                callRoll(turn, turn.refusal);
                return;
            }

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

    /**
     * Gateways answer each new version, so an empty change asks them. No client's later change overtakes this one meanwhile. The
     * controller's own do, since readers may be waiting for them.
     */
    private void callRoll(Turn turn, Function<SqlError, Command.CommitCatalog> refusal) {
        isCallingRoll = true;
        proposer.accept(commandFor(List.of(), null, state.catalog()), _ -> {
            rollCall.take(state.catalog().version(), absent -> {
                waiting.addFirst(new Turn(
                        absent.isEmpty() ? turn.command : () -> refusal.apply(missedBy(absent)), turn.then, null));
                isCallingRoll = false;
                proceed();
            });
            isChanging = false;
            proceed();
        });
    }

    private static SqlError missedBy(List<String> gateways) {
        return new SqlError(
                SqlState.CANNOT_CONNECT_NOW,
                "no name can get a new meaning while " + String.join(", ", gateways) + " can't be reached",
                "It would go on showing the old one. Bring it back, stop it or drain it, and raise the cluster's version.");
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
