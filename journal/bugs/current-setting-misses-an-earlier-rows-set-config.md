# `current_setting` missed what an earlier row had set

**How it showed.** A model testing the journal's suspicions got `old, old, old` from three rows that each read a setting and then set it. PostgreSQL gives `old, new, new`.

**Cause.** Each call is made once for a statement.

**Fix.** Rows are computed a column at a time, so the calls can't be made by turns. `SettingUses` refuses a `SELECT` that may have several rows and reads a setting before it changes it,
or changes it by a column's value. It also refuses one whose condition reads what its results change. The manual promises `0A000` for such uses.

**Test.** `EffectsTest.aSelectIsRefusedIfItsRowsWouldReadAndChangeASettingByTurns`. **Cost.** It is refused unless a key or an aggregate shows that there is only one row.
