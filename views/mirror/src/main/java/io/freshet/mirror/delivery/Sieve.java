package io.freshet.mirror.delivery;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowFormat;
import io.freshet.expr.Datum;
import io.freshet.expr.value.Coordinates;
import io.freshet.expr.value.ValueOrder;
import io.freshet.mirror.contents.ErrorRows;
import io.freshet.plan.read.Region;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deals rows to those whose regions hold them. A row costs one search for each set of columns that the regions are over, however many
 * regions there are. It belongs to one thread at a time.
 */
public final class Sieve<T> {
    /** Each costs every row a search. */
    private static final int MOST_SPACES = 32;

    /** Trees of like size are merged until they have so many boxes, which take a few milliseconds to sort. */
    private static final int MOST_MERGED_BOXES = 8192;

    private final Map<List<Region.Axis>, Space> spaces = new LinkedHashMap<>();
    private final Map<T, Member> members = new LinkedHashMap<>();
    private final List<Member> touched = new ArrayList<>();
    private final Consumer<Member> onFound = this::take;
    private RowBatch.Cursor row = RowBatch.EMPTY.cursor();
    private long rowsSeen;
    private long copiedBytes;

    private final class Member {
        final T owner;
        final List<Region> regions;
        RowBatch.@Nullable Builder rows;

        /** A row may lie in several of its regions. */
        long lastRow;

        boolean isRemoved;

        Member(T owner, List<Region> regions) {
            this.owner = owner;
            this.regions = regions;
        }
    }

    /** Returns false, and doesn't add it, if there are regions over too many different sets of columns. */
    public boolean add(T owner, List<Region> regions) {
        long newSpaces = regions.stream()
                .map(Region::axes)
                .distinct()
                .filter(axes -> !spaces.containsKey(axes))
                .count();
        if (spaces.size() + newSpaces > MOST_SPACES) {
            return false;
        }
        Member member = new Member(owner, regions);
        members.put(owner, member);
        for (Region region : regions) {
            spaces.computeIfAbsent(region.axes(), Space::new).add(new RegionTree.Box<>(region.stretches(), member));
        }
        return true;
    }

    public void remove(T owner) {
        Member member = members.remove(owner);
        if (member != null) {
            member.isRemoved = true;
            member.regions.forEach(region ->
                    spaces.computeIfPresent(region.axes(), (_, space) -> space.countRemoved() ? space : null));
        }
    }

    public Set<T> owners() {
        return members.keySet();
    }

    /**
     * Gives each owner the rows that lie in its regions, if there are any. Error rows lie in none.
     *
     * @return false, with nothing given, if that would take copies of over {@code mostBytes}
     */
    public boolean deal(RowBatch rows, long mostBytes, BiConsumer<T, RowBatch> taker) {
        List<Space> all = List.copyOf(spaces.values());
        all.forEach(Space::settle);
        copiedBytes = 0;
        for (row = rows.cursor(); copiedBytes <= mostBytes && row.next(); ) {
            rowsSeen++;
            for (int i = 0; i < all.size() && !ErrorRows.isError(row); i++) {
                all.get(i).search();
            }
        }
        row = RowBatch.EMPTY.cursor();
        boolean fits = copiedBytes <= mostBytes;
        for (Member member : touched) {
            RowBatch.Builder own = member.rows;
            member.rows = null;
            if (fits && own != null) {
                taker.accept(member.owner, own.build());
            }
        }
        touched.clear();
        return fits;
    }

    private void take(Member member) {
        if (member.isRemoved || member.lastRow == rowsSeen) {
            return;
        }
        member.lastRow = rowsSeen;
        if (member.rows == null) {
            member.rows = RowBatch.builder();
            touched.add(member);
        }
        member.rows.add(row);
        copiedBytes += row.length();
    }

    /** The regions over one set of columns, in a few trees of falling size, so that adding one rebuilds little. */
    private final class Space {
        private final int[] columns;
        private final int[] coordinates;
        private final ValueOrder[] orders;
        private final ByteArrayList[] point;
        private final List<RegionTree<Member>> trees = new ArrayList<>();
        private final List<RegionTree.Box<Member>> recent = new ArrayList<>();
        private int live;
        private int removed;

        Space(List<Region.Axis> axes) {
            columns = axes.stream().mapToInt(Region.Axis::column).toArray();
            coordinates = axes.stream().mapToInt(Region.Axis::coordinate).toArray();
            orders = axes.stream().map(axis -> ValueOrder.of(axis.type())).toArray(ValueOrder[]::new);
            point = new ByteArrayList[columns.length];
            Arrays.setAll(point, _ -> new ByteArrayList());
        }

        void add(RegionTree.Box<Member> box) {
            recent.add(box);
            live++;
        }

        /** Returns whether any box is left. */
        boolean countRemoved() {
            live--;
            if (++removed > live) {
                trees.forEach(tree -> recent.addAll(tree.boxes()));
                trees.clear();
                dropRemoved();
            }
            return live > 0;
        }

        void settle() {
            if (recent.isEmpty()) {
                return;
            }
            while (!trees.isEmpty()
                    && trees.getLast().boxes().size() <= Math.min(2 * recent.size(), MOST_MERGED_BOXES)) {
                recent.addAll(trees.removeLast().boxes());
            }
            dropRemoved();
            trees.add(new RegionTree<>(recent, columns.length));
            recent.clear();
        }

        private void dropRemoved() {
            int before = recent.size();
            recent.removeIf(box -> box.owner().isRemoved);
            removed -= before - recent.size();
        }

        void search() {
            for (int axis = 0; axis < columns.length; axis++) {
                point[axis].clear();
                int at = RowFormat.skip(row.data(), row.offset(), columns[axis]);
                if (coordinates[axis] != Region.Axis.WHOLE
                        && Datum.decode(row.data(), at) instanceof Datum.Bytes shape) {
                    Datum number = Datum.ofDouble(Coordinates.of(shape.bytes())[coordinates[axis]]);
                    orders[axis].appendSortKey(Datum.toRow(List.of(number)), 0, point[axis]);
                } else {
                    orders[axis].appendSortKey(row.data(), at, point[axis]);
                }
            }
            for (RegionTree<Member> tree : trees) {
                tree.find(point, onFound);
            }
        }
    }
}
