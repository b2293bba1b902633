package io.freshet.mirror.delivery;

import io.freshet.plan.read.Stretch;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the boxes that hold a point. It is a k-d tree in an array: the middle of each span of boxes is a node, which knows the bounds of
 * its whole span. It never changes.
 */
final class RegionTree<T> {
    record Box<T>(List<Stretch> stretches, T owner) {}

    private final List<Box<T>> boxes;
    private final int axes;

    /** For each node and axis, the least start and the greatest end in its span. */
    private final byte[][] least;

    private final byte[][] greatest;

    RegionTree(List<Box<T>> all, int axes) {
        this.boxes = new ArrayList<>(all);
        this.axes = axes;
        this.least = new byte[all.size() * axes][];
        this.greatest = new byte[all.size() * axes][];
        build(0, all.size(), 0);
    }

    List<Box<T>> boxes() {
        return boxes;
    }

    /** Takes the point as one sort key for each axis. */
    void find(ByteArrayList[] point, Consumer<T> found) {
        find(0, boxes.size(), point, found);
    }

    private void build(int from, int to, int depth) {
        if (from == to) {
            return;
        }
        int by = depth % axes;
        if (depth == 0 || axes > 1) {
            boxes.subList(from, to)
                    .sort((a, b) -> Arrays.compareUnsigned(
                            a.stretches.get(by).from(), b.stretches.get(by).from()));
        }
        int node = (from + to) >>> 1;
        build(from, node, depth + 1);
        build(node + 1, to, depth + 1);
        for (int axis = 0; axis < axes; axis++) {
            Stretch own = boxes.get(node).stretches.get(axis);
            least[node * axes + axis] = own.from();
            greatest[node * axes + axis] = own.to();
            widen(node, axis, from, node);
            widen(node, axis, node + 1, to);
        }
    }

    private void widen(int node, int axis, int from, int to) {
        if (from < to) {
            int own = node * axes + axis;
            int child = ((from + to) >>> 1) * axes + axis;
            least[own] = Arrays.compareUnsigned(least[child], least[own]) < 0 ? least[child] : least[own];
            greatest[own] =
                    Arrays.compareUnsigned(greatest[child], greatest[own]) > 0 ? greatest[child] : greatest[own];
        }
    }

    private void find(int from, int to, ByteArrayList[] point, Consumer<T> found) {
        if (from == to) {
            return;
        }
        int node = (from + to) >>> 1;
        for (int axis = 0; axis < axes; axis++) {
            if (!isWithin(point[axis], least[node * axes + axis], greatest[node * axes + axis])) {
                return;
            }
        }
        if (holds(boxes.get(node), point)) {
            found.accept(boxes.get(node).owner);
        }
        find(from, node, point, found);
        find(node + 1, to, point, found);
    }

    private boolean holds(Box<T> box, ByteArrayList[] point) {
        for (int axis = 0; axis < axes; axis++) {
            Stretch stretch = box.stretches.get(axis);
            if (!isWithin(point[axis], stretch.from(), stretch.to())) {
                return false;
            }
        }
        return true;
    }

    private static boolean isWithin(ByteArrayList key, byte[] from, byte[] to) {
        return Arrays.compareUnsigned(key.elements(), 0, key.size(), from, 0, from.length) >= 0
                && Arrays.compareUnsigned(key.elements(), 0, key.size(), to, 0, to.length) < 0;
    }
}
