package io.freshet.catalog;

import io.freshet.catalog.Property.BirthRecord;
import io.freshet.catalog.Property.BirthRecord.AwaitedRows;
import io.freshet.catalog.Property.BirthRecord.Birth;
import io.freshet.catalog.access.Privilege;
import io.freshet.catalog.access.RoleDef;
import io.freshet.catalog.access.Roles;
import io.freshet.core.ClusterVersion;
import io.freshet.core.Frontier;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where among the positions a role came to read a plain view as it now is. The view's query could be run on older rows, and would then show
 * some that were hidden, mended or deleted before the role was let in.
 */
public final class Births {
    private final Catalog catalog;

    public Births(Catalog catalog) {
        this.catalog = catalog;
    }

    /** The least frontier at which a role may be shown what a statement has found. */
    public Frontier least(List<Premise> names, long role) {
        Frontier least = Frontier.EMPTY;
        if (catalog.roles().isSuperuser(role)) {
            return least;
        }
        for (Premise name : names) {
            Long found = name.found().orElse(null);
            if (found != null && catalog.inlined(found).isPresent()) {
                for (long part : catalog.partsOf(found)) {
                    least = isPlainView(part) ? least.join(least(part, role)) : least;
                }
            }
        }
        return least;
    }

    /** Whether a statement has found a view or function that reads what the role may not. */
    public boolean hideRows(List<Premise> names, long role) {
        return names.stream().flatMap(name -> name.found().stream()).anyMatch(found -> hidesRows(found, role));
    }

    private boolean hidesRows(long object, long role) {
        return storedInputsOf(object).anyMatch(input -> !catalog.rights().mayRead(role, input));
    }

    private Frontier least(long view, long role) {
        if (!hidesRows(view, role)) {
            return Frontier.EMPTY;
        }
        return rightSince(role, view)
                .orElse(Frontier.EMPTY)
                .join(recorded(view, view).orElse(Frontier.EMPTY))
                .restrict(sourcesOf(view));
    }

    /** The earliest of the role's ways to the view that have their places. */
    private Optional<Frontier> rightSince(long role, long view) {
        Map<Long, Optional<Frontier>> known = new HashMap<>();
        return earliest(Stream.of(role, Roles.PUBLIC.id()).flatMap(holder -> rightSince(holder, view, known).stream()));
    }

    private Set<String> sourcesOf(long view) {
        Set<String> sources = catalog.storedSourcesOf(view);
        storedInputsOf(view)
                .forEach(input -> catalog.tableOfRelation(input).ifPresent(table -> sources.add(table.source())));
        return sources;
    }

    private Optional<Frontier> rightSince(long role, long view, Map<Long, Optional<Frontier>> known) {
        if (!known.containsKey(role)) {
            List<Frontier> ways = new ArrayList<>();
            catalog.roles().find(role).ifPresent(holder -> {
                if (selects(holder, view)) {
                    recorded(role, view).ifPresent(ways::add);
                }
                for (long group : holder.groups()) {
                    rightSince(group, view, known)
                            .flatMap(since -> recorded(role, group).map(since::join))
                            .ifPresent(ways::add);
                }
            });
            known.put(role, earliest(ways.stream()));
        }
        return known.getOrDefault(role, Optional.empty());
    }

    private static Optional<Frontier> earliest(Stream<Frontier> heads) {
        return heads.reduce((a, b) -> a.covers(b) && a.hasAll(b.sources()) ? b : a);
    }

    /** Nothing if it has yet to get its place. */
    private Optional<Frontier> recorded(long object, long of) {
        for (Birth birth : birthsOf(object)) {
            if (birth.of().contains(of)) {
                return Optional.ofNullable(birth.heads());
            }
        }
        return Optional.of(Frontier.EMPTY);
    }

    /** Whether some have yet to get their place. */
    public boolean areDue() {
        return all().anyMatch(birth -> birth.heads() == null);
    }

    /** Whether any awaits this source's rows. */
    public boolean await(String source) {
        return all().anyMatch(birth ->
                birth.awaited() != null && birth.awaited().sources().contains(source));
    }

    /** Whether there are any that an earlier catalog lacks. */
    public boolean areNewSince(Catalog earlier) {
        return catalog.properties(BirthRecord.class)
                .filter(each -> !each.equals(earlier.properties.get(each.key())))
                .flatMap(each -> each.births().stream())
                .anyMatch(birth -> birth.heads() == null);
    }

    /** A source whose rows must be in the log of moments before {@link #least} holds. */
    public Optional<String> awaitedSource(List<Premise> names, long role) {
        List<Long> views = names.stream()
                .flatMap(name -> name.found().stream())
                .flatMap(found -> catalog.partsOf(found).stream())
                .filter(part -> isPlainView(part) && hidesRows(part, role))
                .toList();
        List<Long> newlyOpened =
                views.stream().filter(view -> rightSince(role, view).isEmpty()).toList();
        Stream<Birth> ofRights = catalog.properties(BirthRecord.class)
                .filter(each -> !isPlainView(each.object()) && catalog.roles().actsAs(role, each.object()))
                .flatMap(each -> each.births().stream())
                .filter(birth -> newlyOpened.stream().anyMatch(view -> opens(birth.of(), view)));
        return Stream.concat(views.stream().flatMap(view -> birthsOf(view).stream()), ofRights)
                .flatMap(birth -> Stream.ofNullable(birth.awaited()))
                .map(rows -> rows.sources().getFirst())
                .findFirst();
    }

    private boolean opens(List<Long> viewsAndGroups, long view) {
        return viewsAndGroups.stream()
                .anyMatch(born -> born == view || catalog.roles().allows(born, Privilege.SELECT, view));
    }

    private Stream<Birth> all() {
        return catalog.properties(BirthRecord.class).flatMap(each -> each.births().stream());
    }

    /** See {@link CatalogChange.PlaceBirths}. */
    void place(String source, long version) {
        change(birth -> {
            AwaitedRows rows = birth.awaited();
            return rows == null || rows.version() > version
                    ? birth
                    : unplaced(
                            birth.of(),
                            rows.sources().stream()
                                    .filter(other -> !other.equals(source))
                                    .toList(),
                            rows.version());
        });
    }

    private static Birth unplaced(List<Long> of, List<String> awaited, long version) {
        return new Birth(of, null, awaited.isEmpty() ? null : new AwaitedRows(awaited, version));
    }

    private void change(UnaryOperator<Birth> change) {
        catalog.properties(BirthRecord.class).toList().forEach(each -> catalog.set(each.map(change)));
    }

    /** Ends a batch. A new view needs no birth of its own, since its grants are no older. */
    void record(Catalog before, List<CatalogChange> batch) {
        if (ClusterVersion.spoken() < BirthRecord.SINCE) {
            return;
        }
        Set<String> behind = sourcesBehind(before, batch);
        for (InlinedDef view : catalog.inlined()) {
            if (before.inlined(view.id())
                            .filter(old -> old.query().edition() != view.query().edition() || isRestored(view, before))
                            .isPresent()
                    && mayHideRows(view.id())) {
                note(view.id(), born(List.of(view.id()), behind), _ -> false);
            }
        }
        for (RoleDef role : catalog.roles().all()) {
            RoleDef old = before.roles().find(role.id()).orElseGet(() -> RoleDef.named(role.id(), role.name()));
            if (!role.equals(old)) {
                Stream<Long> views = role.grants().keySet().stream()
                        .filter(view -> selects(role, view) && !selects(old, view) && mayHideRows(view));
                Stream<Long> groups =
                        role.groups().stream().filter(group -> !old.groups().contains(group) && readsAPlainView(group));
                note(
                        role.id(),
                        born(Stream.concat(views, groups).sorted().toList(), behind),
                        held -> selects(role, held) || role.groups().contains(held));
            }
        }
    }

    /** Nobody could read it while its owner, or that of a view beneath it, lacked a right. */
    private boolean isRestored(InlinedDef view, Catalog before) {
        return isPlainView(view.id())
                && before.rights().isWithheld(view.id())
                && !catalog.rights().isWithheld(view.id());
    }

    /** The source's positions say nothing of another that takes its name. */
    void forget(String source) {
        place(source, Long.MAX_VALUE);
        change(birth ->
                birth.heads() != null ? new Birth(birth.of(), birth.heads().without(source), null) : birth);
    }

    /** A transaction's own rows land after its catalog has committed. */
    private Set<String> sourcesBehind(Catalog before, List<CatalogChange> batch) {
        return batch.stream()
                .flatMap(change -> switch (change) {
                    case CatalogChange.DeferBirths(List<String> sources) -> sources.stream();
                    case CatalogChange.PassFence fence
                    when fence.joint() != null -> before.table(fence.table()).map(TableDef::source).stream();
                    default -> Stream.<String>empty();
                })
                .collect(Collectors.toSet());
    }

    private Birth born(List<Long> of, Set<String> behind) {
        List<String> awaited = behind.isEmpty()
                ? List.of()
                : catalog.inlined().stream()
                        .filter(view -> opens(of, view.id()))
                        .flatMap(view -> sourcesOf(view.id()).stream())
                        .filter(behind::contains)
                        .distinct()
                        .sorted()
                        .toList();
        return unplaced(of, awaited, catalog.version());
    }

    private void note(long object, Birth born, Predicate<Long> isKept) {
        Set<Long> again = new HashSet<>(born.of());
        Stream<Birth> earlier = birthsOf(object).stream()
                .map(birth -> new Birth(
                        birth.of().stream()
                                .filter(isKept.and(id -> !again.contains(id)))
                                .toList(),
                        birth.heads(),
                        birth.awaited()));
        BirthRecord all = new BirthRecord(
                object,
                Stream.concat(earlier, Stream.of(born))
                        .filter(birth -> !birth.of().isEmpty())
                        .toList());
        if (all.births().isEmpty()) {
            catalog.properties.remove(all.key());
        } else {
            catalog.set(all);
        }
    }

    private List<Birth> birthsOf(long object) {
        return catalog.property(CatalogEntry.Kind.BIRTHS, object, "") instanceof BirthRecord known
                ? known.births()
                : List.of();
    }

    private static boolean selects(RoleDef role, long relation) {
        return role.grants().getOrDefault(relation, List.of()).contains(Privilege.SELECT);
    }

    private boolean readsAPlainView(long role) {
        return catalog.inlined().stream().anyMatch(view -> catalog.roles().allows(role, Privilege.SELECT, view.id()));
    }

    private boolean isPlainView(long object) {
        return catalog.inlined(object).orElse(null) instanceof InlinedDef.PlainView;
    }

    private boolean mayHideRows(long object) {
        return isPlainView(object) && storedInputsOf(object).findAny().isPresent();
    }

    private Stream<Long> storedInputsOf(long view) {
        return catalog.partsOf(view).stream()
                .filter(part -> catalog.viewOfRelation(part).isPresent()
                        || catalog.tableOfRelation(part).isPresent());
    }
}
