# rails_shop.rb URL STEP: runs one of a shop's migrations with Active Record, and then writes through its models.
require "active_record"

STEP = Integer(ARGV[1])
ActiveRecord::Base.establish_connection(ARGV[0])
ActiveRecord::Migration.verbose = false
Migration = ActiveRecord::Migration[6.1]

class CreateShop < Migration
  def change
    enable_extension "citext"
    enable_extension "hstore"
    execute "CREATE TYPE ticket_priority AS ENUM ('low', 'medium', 'high')"
    create_table :users, id: :uuid do |t|
      t.string :name, limit: 30, index: true
      t.citext :email
      t.inet :last_ip
      t.cidr :network
      t.macaddr :device
      t.hstore :preferences
      t.jsonb :profile, default: {}
      t.string :nicknames, array: true, default: []
      t.point :home
      t.timestamps
    end
    create_table :tickets, id: :serial do |t|
      t.references :user, type: :uuid, foreign_key: {on_delete: :cascade}
      t.column :priority, :ticket_priority, null: false, default: "low"
      t.money :fee
      t.decimal :hours, precision: 6, scale: 2
      t.tstzrange :open_during
      t.int4range :seats
      t.interval :patience
      t.string :subject
      t.tsvector :words
      t.binary :attachment
    end
  end
end

class AddWatchers < Migration
  def change
    create_table :tickets_users, id: false do |t|
      t.references :ticket
      t.references :user, type: :uuid
    end
    execute "ALTER TABLE tickets_users REPLICA IDENTITY FULL"
    add_column :tickets, :state, :string, null: false, default: "open"
    execute "ALTER TYPE ticket_priority ADD VALUE 'normal' BEFORE 'medium'"
  end
end

class Widen < Migration
  def change
    rename_column :users, :name, :full_name
    change_column :tickets, :id, :bigint
    change_column :tickets, :hours, :decimal, precision: 10, scale: 4
    change_column :tickets, :subject, :citext
    execute "ALTER TYPE ticket_priority RENAME VALUE 'high' TO 'urgent'"
  end
end

class TypeStates < Migration
  def change
    execute "CREATE TYPE ticket_state AS ENUM ('open', 'closed')"
    change_column_default :tickets, :state, nil
    change_column :tickets, :state, :ticket_state, using: "state::ticket_state"
    change_column :users, :full_name, :text, collation: "C"
    change_column :users, :network, :inet
    rename_table :tickets, :issues
    remove_column :users, :preferences
  end
end

class DropWatchers < Migration
  def change
    drop_table :tickets_users
    execute "ALTER TYPE ticket_priority RENAME TO urgency"
  end
end

migrations = [CreateShop, AddWatchers, Widen, TypeStates, DropWatchers].each_with_index.map { |step, i| step.new(step.name, i + 1) }
ActiveRecord::Migrator.new(:up, migrations, ActiveRecord::SchemaMigration, STEP).migrate

class User < ActiveRecord::Base
end

class Ticket < ActiveRecord::Base
  self.table_name = STEP < 4 ? "tickets" : "issues"
  attribute :patience, :interval
  belongs_to :user
  has_and_belongs_to_many :users, join_table: "tickets_users"
end

srand STEP
names = ["Århus", "amy", "Zed", "München", "MÜLLER", "müller", "o'neil", "O Neil", "école", "_x", "10", "9", "a-b"]
priorities = ["low", "medium", STEP < 3 ? "high" : "urgent"] + (STEP > 1 ? ["normal"] : [])
12.times do |i|
  user = User.create!(
    (STEP < 3 ? :name : :full_name) => names.sample, email: ["ann@x.com", "Ann@X.com", "Éva@x.com", "bob@x.com"].sample,
    last_ip: ["10.0.0.1", "9.1.1.1", "::1"].sample, network: ["10.0.0.0/8", "192.168.1.0/24"].sample,
    device: "08:00:2b:01:02:0#{i % 4}", profile: {city: names.sample}, nicknames: names.sample(2), home: [i, 1.5],
    **(STEP < 4 ? {preferences: {theme: names.sample}} : {})
  )
  opened = Time.utc(2026, 12, 1) + rand(999) * 3600
  ticket = Ticket.create!(
    user: user, priority: priorities.sample, fee: rand(200_000) / 100.0, hours: rand(999) / 10.0, seats: i..(i + rand(4)),
    open_during: opened...(opened + 3600 * i), patience: rand(99).hours, subject: names.sample, words: "a cat",
    attachment: "\x00\x01", **(STEP > 1 ? {state: %w[open closed].sample} : {})
  )
  ticket.users << user << user if STEP.between?(2, 4)
end
Ticket.where(priority: "low").limit(2).update_all(priority: "medium")
Ticket.last.users.clear if STEP.between?(2, 4)
User.order(:created_at).first.destroy
