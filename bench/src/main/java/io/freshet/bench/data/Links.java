package io.freshet.bench.data;

import static io.freshet.bench.data.Rows.NO_SLOT;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** A one-to-many relation between the slots of two tables, such as orders and their shipments. */
public final class Links {
    private final IntArrayList parents = new IntArrayList();
    private final IntArrayList firstChildren = new IntArrayList();
    private final IntArrayList nextSiblings = new IntArrayList();

    public void link(int parent, int child) {
        put(parents, child, parent);
        put(nextSiblings, child, firstChild(parent));
        put(firstChildren, parent, child);
    }

    public void unlink(int child) {
        int parent = parent(child);
        int previous = firstChild(parent);
        if (previous == child) {
            firstChildren.set(parent, nextSibling(child));
            return;
        }
        while (nextSibling(previous) != child) {
            previous = nextSibling(previous);
        }
        nextSiblings.set(previous, nextSibling(child));
    }

    public int parent(int child) {
        return parents.getInt(child);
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
        return parent < firstChildren.size() ? firstChildren.getInt(parent) : NO_SLOT;
    }

    private int nextSibling(int child) {
        return nextSiblings.getInt(child);
    }

    private static void put(IntArrayList list, int index, int value) {
        while (list.size() <= index) {
            list.add(NO_SLOT);
        }
        list.set(index, value);
    }
}
