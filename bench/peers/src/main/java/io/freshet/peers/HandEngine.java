package io.freshet.peers;

import java.util.Arrays;
import java.util.List;

/**
 * A floor: the filter, the two-way join and the distinct count, written by hand for these columns. It hashes its keys as
 * an engine must, but knows no nulls, errors or overflow, and never frees an entry.
 */
final class HandEngine implements Engine {
    private static final int CHUNK = 256;

    private final View view;
    private final Tally tally = new Tally();
    private final Words detail = new Words();
    private final Words groups = new Words();
    private long[] touched = new long[3 * 1024];
    private int touchedWords;
    long prefetched;

    HandEngine(View view) {
        this.view = view;
    }

    @Override
    public Runnable fill(Shop shop) {
        return step(shop.tables.stream()
                .map(table -> table.rows.stream()
                        .map(row -> new Shop.Change(null, row))
                        .toList())
                .toList());
    }

    @Override
    public Runnable step(List<List<Shop.Change>> changes) {
        long[][] orders = columns(changes.get(1), 3);
        long[][] items = columns(changes.get(2), 6);
        return () -> {
            switch (view) {
                case FILTER -> filter(items);
                case JOIN2 -> {
                    join(orders[0], orders[1], orders[3], true);
                    join(items[1], items[4], items[6], false);
                }
                case DISTINCT -> distinct(items[2], items[1], items[6]);
                default -> throw new IllegalArgumentException("not written by hand: " + view);
            }
            flush();
        };
    }

    /** The last column has the signs. */
    private static long[][] columns(List<Shop.Change> changes, int width) {
        long[][] columns = new long[width + 1][2 * changes.size()];
        int size = 0;
        for (Shop.Change change : changes) {
            for (int sign = -1; sign <= 1; sign += 2) {
                long[] row = sign < 0 ? change.before() : change.after();
                if (row != null) {
                    for (int column = 0; column < width; column++) {
                        columns[column][size] = row[column];
                    }
                    columns[width][size++] = sign;
                }
            }
        }
        int used = size;
        return Arrays.stream(columns).map(column -> Arrays.copyOf(column, used)).toArray(long[][]::new);
    }

    private void filter(long[][] items) {
        for (int i = 0; i < items[0].length; i++) {
            if (items[3][i] > 40) {
                tally.add(
                        Tally.mix(Tally.mix(Tally.mix(0, items[0][i]), items[1][i]), items[4][i] * items[3][i]),
                        items[6][i]);
            }
        }
    }

    /** An order's entry has its items' sum and count, and its customer plus one. */
    private void join(long[] keys, long[] values, long[] signs, boolean areOrders) {
        for (int i = 0; i < keys.length; i++) {
            if (i % CHUNK == 0) {
                for (int ahead = i; ahead < Math.min(keys.length, i + CHUNK); ahead++) {
                    prefetched += detail.touch(keys[ahead]);
                }
            }
            int at = detail.find(keys[i]);
            long[] words = detail.words;
            if (areOrders) {
                words[at + 3] = signs[i] > 0 ? values[i] + 1 : 0;
                addToGroup(values[i], signs[i] * words[at + 1], signs[i] * words[at + 2]);
            } else {
                words[at + 1] += signs[i] * values[i];
                words[at + 2] += signs[i];
                if (words[at + 3] != 0) {
                    addToGroup(words[at + 3] - 1, signs[i] * values[i], signs[i]);
                }
            }
        }
    }

    private void distinct(long[] products, long[] orders, long[] signs) {
        for (int i = 0; i < products.length; i++) {
            if (i % CHUNK == 0) {
                for (int ahead = i; ahead < Math.min(products.length, i + CHUNK); ahead++) {
                    prefetched += detail.touch(products[ahead] << 32 | orders[ahead]);
                }
            }
            int at = detail.find(products[i] << 32 | orders[i]);
            long before = detail.words[at + 1];
            if (before == 0 || before + signs[i] == 0) {
                addToGroup(products[i], signs[i], signs[i]);
            }
            detail.words[at + 1] += signs[i];
        }
    }

    /** A group's entry has its sum, its count, and whether this step has touched it. */
    private void addToGroup(long key, long sum, long count) {
        int at = groups.find(key);
        long[] words = groups.words;
        if (words[at + 3] == 0) {
            words[at + 3] = 1;
            if (touchedWords == touched.length) {
                touched = Arrays.copyOf(touched, 2 * touchedWords);
            }
            touched[touchedWords++] = key;
            touched[touchedWords++] = words[at + 1];
            touched[touchedWords++] = words[at + 2];
        }
        words[at + 1] += sum;
        words[at + 2] += count;
    }

    private void flush() {
        for (int i = 0; i < touchedWords; i += 3) {
            int at = groups.find(touched[i]);
            groups.words[at + 3] = 0;
            long hash = Tally.mix(0, touched[i]);
            tally.add(Tally.mix(hash, touched[i + 1]), touched[i + 2] > 0 ? -1 : 0);
            tally.add(Tally.mix(hash, groups.words[at + 1]), groups.words[at + 2] > 0 ? 1 : 0);
        }
        touchedWords = 0;
    }

    @Override
    public Tally tally() {
        return tally;
    }

    /** An open-addressed table of four words an entry, of which the first is the key plus one. */
    private static final class Words {
        long[] words = new long[64];
        private int size;

        long touch(long key) {
            return words[home(key)];
        }

        int find(long key) {
            int at = home(key);
            while (words[at] != 0 && words[at] != key + 1) {
                at = at + 4 & words.length - 1;
            }
            if (words[at] == 0) {
                if (size > words.length / 16 * 3) {
                    grow();
                    return find(key);
                }
                size++;
                words[at] = key + 1;
            }
            return at;
        }

        private int home(long key) {
            return (int) (Tally.mix(0, key) * 0xD6E8FEB86659FD93L >>> 32) << 2 & words.length - 1;
        }

        private void grow() {
            long[] old = words;
            words = new long[2 * old.length];
            size = 0;
            for (int at = 0; at < old.length; at += 4) {
                if (old[at] != 0) {
                    System.arraycopy(old, at, words, find(old[at] - 1), 4);
                }
            }
        }
    }
}
