package io.freshet.controller;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.CatalogDelta;
import io.freshet.catalog.CatalogEntry;
import io.freshet.catalog.Property;
import io.freshet.consensus.Bookmark;
import io.freshet.consensus.Checkpoint;
import io.freshet.consensus.Restore;
import io.freshet.controller.moments.ExpiryClock;
import io.freshet.controller.moments.MomentLog;
import io.freshet.controller.placement.Placement;
import io.freshet.controller.placement.Run;
import io.freshet.controller.protocol.CatalogPieces;
import io.freshet.controller.protocol.CatalogWrites;
import io.freshet.controller.protocol.ControllerCalls;
import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.codec.Codec;
import io.freshet.core.codec.Since;
import io.freshet.core.codec.Tag;
import io.freshet.migrate.EarlierCatalog;
import io.freshet.migrate.Release;
import io.freshet.plan.TableDef;
import io.freshet.runtime.config.Membership;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the controller's voters agree on: the catalog, the log of moments, the placement and the membership. */
final class ControllerState {

    /** A piece of a checkpoint. Each version of the format is a case of its own. */
    private sealed interface Image {
        Codec<Image> CODEC = Codec.of(Image.class);

        @Tag(1)
        record V1(
                EarlierCatalog catalog,
                MomentLog.Image moments,
                Placement placement,
                Membership membership,
                CatalogReceipts.@Nullable Image receipts,
                @Nullable Map<Long, String> unfreedTables,
                Witness.@Nullable Image witness,
                @Nullable List<Long> abortedTables)
                implements Image {}

        /** In format 4, these come before a {@link V1}. */
        @Tag(2)
        record Definitions(CatalogPieces.Piece piece) implements Image {}

        /** These come before a {@link V2}. */
        @Tag(3)
        record Entries(CatalogPieces.Piece piece) implements Image {}

        /** These come before a {@link V2}, and before the moments that it has. */
        @Tag(5)
        record Moments(List<Moment> entries) implements Image {}

        @Tag(4)
        record V2(
                long catalogVersion,
                MomentLog.Image moments,
                Placement placement,
                Membership membership,
                CatalogReceipts.@Nullable Image receipts,
                Map<Long, String> unfreedTables,
                Witness.@Nullable Image witness,
                List<Long> abortedTables,
                @Since(8) ExpiryClock.@Nullable Mark expiryMark)
                implements Image {}
    }

    private static final int MOMENTS_A_PIECE = 2000;

    private final Consumer<Membership> onMembership;
    private final Map<Long, String> unfreedTables = new TreeMap<>();

    /** Their gateways may only be paused, for however long. */
    private final Set<Long> abortedTables = new TreeSet<>();

    private Catalog catalog;
    private MomentLog moments = new MomentLog();
    private Placement placement = Placement.EMPTY;
    private CatalogReceipts receipts = new CatalogReceipts(null);
    private Witness witness = new Witness(null);
    private ExpiryClock.@Nullable Mark expiryMark;

    /** Until the first change, the cluster file says who the members are. */
    private Membership membership = Membership.NONE;

    ControllerState(List<String> sources, Consumer<Membership> onMembership) {
        this.onMembership = onMembership;
        catalog = Catalog.empty(sources);
    }

    Catalog catalog() {
        return catalog;
    }

    MomentLog moments() {
        return moments;
    }

    Placement placement() {
        return placement;
    }

    Membership membership() {
        return membership;
    }

    Witness witness() {
        return witness;
    }

    /** The last that was logged, unless no table expires. */
    ExpiryClock.@Nullable Mark expiryMark() {
        return expiryMark;
    }

    /** The built-in source of each dropped table whose rows it may still hold, by the table's id. */
    Map<Long, String> unfreedTables() {
        return Collections.unmodifiableMap(unfreedTables);
    }

    Effect apply(Command command) {
        return switch (command) {
            case Command.AddMoment add -> new Effect.MomentAdded(addMoment(add));
            case Command.WitnessShards(Map<Integer, Bookmark> bookmarks) -> {
                witness.shards().putAll(bookmarks);
                yield new Effect.Noted();
            }
            case Command.DisownSource(String source) -> disown(source);
            case Command.ChangeCatalog _, Command.WriteCatalog _, Command.SwitchViews _ ->
                replay(Release.V0_4, command);
            case Command.AsReadIn(int format, byte[] earlier) ->
                replay(Release.ofFormat(format), Command.CODEC.decode(earlier));
            case Command.CommitCatalog commit -> commit(commit);
            case Command.Decide decide ->
                new Effect.Told(new ControllerCalls.Decided(receipts.decide(decide.transaction(), catalog)));
            case Command.NewSeries series ->
                new Effect.Told(new ControllerCalls.Series(receipts.newSeries(series.first())));
            case Command.SetMembership set -> {
                membership = set.membership().epoch() > membership.epoch() ? set.membership() : membership;
                onMembership.accept(membership);
                yield new Effect.MembershipSet();
            }
            case Command.TableFreed(long id) -> {
                unfreedTables.remove(id);
                yield new Effect.Noted();
            }
            case Command.AbortTable(long id, String source) -> {
                if (catalog.table(id).isEmpty()) {
                    abortedTables.add(id);
                    unfreedTables.put(id, source);
                }
                yield new Effect.Noted();
            }
            case Command.MarkExpiryClock(ExpiryClock.Mark mark) -> {
                keepExpiryMark(mark);
                yield new Effect.Noted();
            }
            case Command.Place place -> {
                placement = placement.apply(place.change());
                yield new Effect.Placed();
            }
        };
    }

    /** Whether any view uses {@code now()}, or has under an earlier definition, and so may again. */
    boolean isTimeRead() {
        return catalog.runningViews().stream()
                .anyMatch(view -> view.sources().contains(Frontier.TIME)
                        || (view.since() != null
                                && view.since().tombstones().frontiers().stream()
                                        .anyMatch(last -> last.has(Frontier.TIME))));
    }

    private void keepExpiryMark(ExpiryClock.@Nullable Mark mark) {
        expiryMark = mark != null
                        && catalog.properties(Property.Expiry.class).findAny().isPresent()
                ? mark
                : null;
    }

    private Moment addMoment(Command.AddMoment add) {
        Frontier frontier = withoutDropped(add.frontier());
        if (add.bookmarks() != null) {
            witness.sources().putAll(add.bookmarks());
            if (moments.isSetBack(frontier, add.timeMicros(), add.tickMicros()) && !isTimeRead()) {
                return moments.startTimeAgain(frontier, add.timeMicros(), add.tickMicros());
            }
        }
        return moments.append(frontier, add.timeMicros(), add.tickMicros());
    }

    private Effect disown(String source) {
        moments.forget(source);
        witness.releaseUnread(catalog, moments.heads());
        List<Long> runs = placement.runs().stream()
                .filter(run -> run.sources().contains(source))
                .map(Run::id)
                .toList();
        placement = placement.apply(new Placement.Change(List.of(), runs));
        return new Effect.Noted();
    }

    private Effect replay(Release release, Command earlier) {
        return commit(
                new EarlierCommands(release, catalog, abortedTables::contains, this::switchHere).convert(earlier));
    }

    private Effect commit(Command.CommitCatalog commit) {
        CatalogReceipts.Request request = commit.request();
        CatalogWrites.Reply instead = request == null ? null : receipts.answerInstead(request);
        if (instead != null) {
            return new Effect.Answered(instead);
        }
        CatalogDelta delta = commit.delta();
        SqlError refusal = delta == null ? commit.refusal() : refusalIfAborted(delta);
        if (refusal != null) {
            return new Effect.CatalogRefused(refusal);
        }
        Effect effect = delta == null
                ? new Effect.Answered(new CatalogWrites.Changed(
                        Check.notNull(request, "a request").stamp().id(), catalog.version()))
                : changeCatalog(commit.switched() == null ? delta : delta.at(switchHere(commit.switched()), catalog));
        if (request != null) {
            receipts.issue(request, catalog);
        }
        return effect;
    }

    private CatalogChange.SwitchViews switchHere(Command.SwitchViews views) {
        Map<Long, Frontier> frontiers = new TreeMap<>();
        for (long id : views.drafts()) {
            catalog.view(id)
                    .flatMap(draft -> catalog.viewOfRelation(draft.relation()))
                    .ifPresent(old -> {
                        Moment last = moments.latest(old.sources());
                        frontiers.put(id, last == null ? Frontier.EMPTY : last.frontier());
                    });
        }
        Map<Long, OutdatedRows> outdated = views.outdated();
        if (outdated == null) {
            return new CatalogChange.SwitchViews(moments.lastSeq(), frontiers);
        }
        List<Long> unambiguous = frontiers.entrySet().stream()
                .filter(each -> outdated.containsKey(each.getKey())
                        && outdated.get(each.getKey()).leaveNoDoubtAt(each.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        return new CatalogChange.SwitchViews(moments.lastSeq(), frontiers, unambiguous);
    }

    /** A moment may have been on its way when one of its sources was dropped. */
    private Frontier withoutDropped(Frontier frontier) {
        return frontier.restrict(frontier.sources().stream()
                .filter(name -> name.equals(Frontier.TIME) || catalog.sources().contains(name))
                .toList());
    }

    private Effect changeCatalog(CatalogDelta logged) {
        Catalog before = catalog;
        Catalog unplaced = logged.applyTo(before);
        CatalogDelta delta = logged.reaching(moments.heads()).naming(naming -> {
            long object = naming.object();
            Moment floor = moments.latest(unplaced.storedSourcesOf(object));
            return new Property.Naming(
                    object, moments.heads(), floor == null ? null : floor.frontier(), naming.inherited());
        });
        catalog = delta.equals(logged) ? unplaced : delta.applyTo(before);
        moments.nameFromNowOn(catalog.namesVersion());
        before.sources().stream()
                .filter(name -> !catalog.sources().contains(name))
                .forEach(moments::forget);
        witness.releaseUnread(catalog, moments.heads());
        witness.noteDrops(before, catalog);
        keepExpiryMark(expiryMark);
        for (TableDef table : before.tables()) {
            if (catalog.table(table.id()).isEmpty()
                    && before.followed(table.source()).isEmpty()) {
                unfreedTables.put(table.id(), table.source());
            }
        }
        return new Effect.CatalogChanged(delta);
    }

    /** The leader can't check this, since an {@link Command.AbortTable} may be on its way through the log. */
    private @Nullable SqlError refusalIfAborted(CatalogDelta delta) {
        return delta.written()
                .flatMap(entry ->
                        entry instanceof CatalogEntry.Table(TableDef table) && abortedTables.contains(table.id())
                                ? Stream.of(new SqlError(
                                        SqlState.SERIALIZATION_FAILURE,
                                        "could not serialize access because table " + table.qualifiedName()
                                                + " took too long to reach the catalog, and its rows were discarded"))
                                : Stream.empty())
                .findFirst()
                .orElse(null);
    }

    Checkpoint checkpoint() {
        CatalogPieces definitions = new CatalogPieces(catalog);
        MomentLog.Image log = moments.image();
        Iterator<List<Moment>> stretches = log.entries().stream()
                .gather(Gatherers.windowFixed(MOMENTS_A_PIECE))
                .toList()
                .iterator();
        Checkpoint rest = Checkpoint.of(Image.CODEC.encode(new Image.V2(
                catalog.version(),
                new MomentLog.Image(List.of(), log.furthest(), log.leaps()),
                placement,
                membership,
                receipts.image(),
                unfreedTables,
                witness.image(),
                List.copyOf(abortedTables),
                expiryMark)));
        return () -> definitions.hasNext()
                ? Image.CODEC.encode(new Image.Entries(definitions.next()))
                : stretches.hasNext() ? Image.CODEC.encode(new Image.Moments(stretches.next())) : rest.nextPiece();
    }

    Restore restore() {
        List<byte[]> definitions = new ArrayList<>();
        List<CatalogEntry> entries = new ArrayList<>();
        List<Moment> logged = new ArrayList<>();
        return bytes -> {
            switch (Image.CODEC.decode(bytes)) {
                case Image.Entries(CatalogPieces.Piece piece) -> entries.addAll(piece.decode());
                case Image.Moments stretch -> logged.addAll(stretch.entries());
                case Image.V2 image -> restore(entries, logged, image);
                case Image.Definitions(CatalogPieces.Piece piece) -> definitions.addAll(piece.entries());
                case Image.V1 image ->
                    restore(
                            image.catalog().convert(definitions).entries(),
                            logged,
                            new Image.V2(
                                    image.catalog().version(),
                                    image.moments(),
                                    image.placement(),
                                    image.membership(),
                                    image.receipts(),
                                    Objects.requireNonNullElse(image.unfreedTables(), Map.of()),
                                    image.witness(),
                                    Objects.requireNonNullElse(image.abortedTables(), List.of()),
                                    null));
            }
        };
    }

    private void restore(List<CatalogEntry> entries, List<Moment> logged, Image.V2 image) {
        catalog = Catalog.of(new Catalog.Snapshot(image.catalogVersion(), entries));
        logged.addAll(image.moments().entries());
        moments = new MomentLog(new MomentLog.Image(
                logged, image.moments().furthest(), image.moments().leaps()));
        moments.nameFromNowOn(catalog.namesVersion());
        placement = image.placement();
        receipts = new CatalogReceipts(image.receipts());
        witness = new Witness(image.witness());
        unfreedTables.clear();
        unfreedTables.putAll(image.unfreedTables());
        abortedTables.clear();
        abortedTables.addAll(image.abortedTables());
        expiryMark = image.expiryMark();
        membership = image.membership();
        onMembership.accept(membership);
    }
}
