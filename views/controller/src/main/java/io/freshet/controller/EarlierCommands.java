package io.freshet.controller;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.CatalogDelta;
import io.freshet.catalog.Premise;
import io.freshet.consensus.write.Stamp;
import io.freshet.controller.protocol.CatalogWrites;
import io.freshet.core.SqlException;
import io.freshet.migrate.EarlierEdit;
import io.freshet.migrate.Release;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;

/**
 * Turns a change that formats 2 to 4 logged into its outcome.
 *
 * <p>Each release judged all such changes again at each start, whichever had logged them, and served what came of that. So the outcome
 * is the one that the last release to run on the folder found. A voter that lacks the change gets that release with it, so that all agree.
 *
 * @param isAborted whether a new table's rows have been discarded, by its id
 * @param switchPoint where a switch lies among the moments
 */
record EarlierCommands(
        Release release,
        Catalog before,
        LongPredicate isAborted,
        Function<Command.SwitchViews, CatalogChange.SwitchViews> switchPoint) {

    /** An encoded command from a folder that was converted from this format, in the form in which any voter can apply it. */
    static byte[] asReadIn(int format, byte[] command) {
        return switch (Command.CODEC.decode(command)) {
            case Command.ChangeCatalog _, Command.WriteCatalog _, Command.SwitchViews _ ->
                Command.CODEC.encode(new Command.AsReadIn(format, command));
            default -> command;
        };
    }

    Command.CommitCatalog convert(Command earlier) {
        return switch (earlier) {
            case Command.ChangeCatalog change -> outcomeOf(change.changes());
            case Command.SwitchViews views -> outcomeOf(List.of(switchPoint.apply(views)));
            case Command.WriteCatalog write -> outcomeOf(write.writer(), write.change());
            default -> throw new IllegalStateException("not a change of formats 2 to 4: " + earlier);
        };
    }

    private Command.CommitCatalog outcomeOf(List<CatalogChange> changes) {
        try {
            Catalog after = EarlierEdit.apply(release, before, changes, isAborted);
            return new Command.CommitCatalog(CatalogDelta.between(before, after), null, null, null);
        } catch (SqlException e) {
            return new Command.CommitCatalog(null, null, e.error(), null);
        }
    }

    private Command.CommitCatalog outcomeOf(long writer, CatalogWrites.Change change) {
        Command.CommitCatalog outcome =
                change.changes().isEmpty() || change.stamp().attempt() == Stamp.Attempt.INQUIRY
                        ? new Command.CommitCatalog(null, null, null, null)
                        : outcomeOf(change.changes());
        CatalogDelta delta = outcome.delta();
        List<Long> awaited = awaited(change.changes(), delta == null ? before : delta.applyTo(before));
        return new Command.CommitCatalog(
                delta,
                new CatalogReceipts.Request(writer, change.stamp(), change.known(), awaited),
                outcome.refusal(),
                null);
    }

    /** If the changes only replace views, the requests that they leave pending. */
    private static List<Long> awaited(List<CatalogChange> changes, Catalog after) {
        return changes.stream().allMatch(each -> each instanceof CatalogChange.Replacing || each instanceof Premise)
                ? changes.stream()
                        .filter(CatalogChange.ReplaceView.class::isInstance)
                        .map(each -> ((CatalogChange.ReplaceView) each).view().id())
                        .filter(after.replacements()::isPending)
                        .toList()
                : List.of();
    }
}
