package io.freshet.bench.data;

import static io.freshet.bench.data.Rows.NO_SLOT;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** A one-to-many relation between the slots of two tables, such as orders and their shipments. */
public final class Links {
    private final PackedInts parents = new PackedInts(1);
    private final PackedInts firstChildren = new PackedInts(1);
    private final PackedInts nextSiblings = new PackedInts(1);

    public void link(int parent, int child) {
        parents.set(child, 0, parent);
        nextSiblings.set(child, 0, firstChild(parent));
        firstChildren.set(parent, 0, child);
    }

    public void unlink(int child) {
        int parent = parent(child);
        int previous = firstChild(parent);
        if (previous == child) {
            firstChildren.set(parent, 0, nextSibling(child));
            return;
        }
        while (nextSibling(previous) != child) {
            previous = nextSibling(previous);
        }
        nextSiblings.set(previous, 0, nextSibling(child));
    }

    public int parent(int child) {
        return parents.get(child, 0);
    }

    public boolean hasChildren(int parent) {
        return firstChild(parent) != NO_SLOT;
    }

    public int[] children(int parent) {
        IntArrayList children = new IntArrayList();
        for (int child = firstChild(parent); child != NO_SLOT; child = nextSibling(child)) {
            children.add(child);
        }
        return children.toIntArray();
    }

    private int firstChild(int parent) {
        return firstChildren.get(parent, 0);
    }

    private int nextSibling(int child) {
        return nextSiblings.get(child, 0);
    }
}
