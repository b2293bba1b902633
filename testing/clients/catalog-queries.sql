-- Each line gets the same answer from Freshet and from PostgreSQL, but for the OIDs of what schema.sql makes.
\d+ orders.loads
\d+ orders.stops
\d by_loads
\dt orders.*
\di *.by*
\dp load_totals
\dp orders.*
\df+ pounds
\df team.*
\df abs
\dAc btree int4
\dy
\dX
\dl
\dew
\deu
\det
\dd
\dconfig statement*
\z team.*
select indexrelid::regclass, indrelid::regclass, indkey, indkey[0], indoption, indclass, indcollation, indkey::int2[], (indkey::int2[])[0:0], array_lower(indkey,1), array_upper(indkey,1), array_position(indkey, 1::int2), string_to_array(indkey::text,' '), to_json(indkey) from pg_index where indrelid::regclass::text ~ '^(orders|load)' order by indexrelid::regclass::text
select pg_describe_object(classid,objid,objsubid) a, pg_describe_object(refclassid,refobjid,refobjsubid) b, deptype from pg_depend where objid>16384 and classid not in ('pg_type'::regclass, 'pg_default_acl'::regclass) and pg_describe_object(classid,objid,objsubid) !~ 'toast' order by 1,2
select * from information_schema.columns where table_schema='orders' order by table_name, ordinal_position
select * from information_schema.table_constraints where table_schema='orders' order by 3
select * from information_schema.key_column_usage where table_schema='orders' order by 3,8
select * from information_schema.constraint_column_usage where table_schema='orders' order by 7,4
select * from information_schema.check_constraints where constraint_schema='orders' order by 3
select * from information_schema.table_privileges where table_name in ('loads','mine') order by 5,2,6
select * from information_schema.element_types where object_schema='orders'
select routine_name,data_type,type_udt_name,is_deterministic,is_null_call from information_schema.routines where routine_schema in ('public','team') order by 1
select parameter_name,parameter_mode,data_type,ordinal_position,parameter_default,udt_name from information_schema.parameters where specific_schema in ('public','team') order by 1,4
select conname,contype,conkey,pg_get_constraintdef(oid),conrelid::regclass from pg_constraint where connamespace='orders'::regnamespace order by 1
select relname,(aclexplode(relacl)).privilege_type, (aclexplode(relacl)).grantee::regrole from pg_class where relname='load_totals' order by 2, (aclexplode(relacl)).grantee::regrole::text
select a.grantor::regrole, a.privilege_type from pg_class, aclexplode(coalesce(relacl, acldefault('r',relowner))) a where relname='stops' order by 2
select 'int4'::regtype, 'varchar(3)[]'::regtype, 'timetz'::regtype, 1009::regtype, 'pg_class'::regclass::oid, 'team.mine'::regclass, 'pounds'::regproc, 'pounds(numeric,int)'::regprocedure, 'ana'::regrole, '=(int,int)'::regoperator, 0::regclass, 99::regclass, to_regclass('nope'), to_regtype('nope'), to_regtypemod('varchar(5)'), pg_typeof('load_totals'::regclass), pg_typeof(1) = 'int'::regtype, pg_typeof(1)::oid, '{load_totals,pg_am}'::regclass[]
select proargtypes, proargtypes::regtype[], oidvectortypes(proargtypes), proargnames, proargmodes, proallargtypes, provolatile, pronargdefaults, oid::regprocedure from pg_proc where proname in ('pounds','heavy') order by proname
select typname, typinput, typreceive, typelem, typarray, typcategory, typlen, typalign, format_type(oid,-1), format_type(oid,null) from pg_type where typname in ('bpchar','_text','int2vector','name','timetz','char','sql_identifier','_aclitem','point') order by 1
select has_table_privilege('ana','load_totals','select'), has_table_privilege('ana','load_totals','insert, update'), has_schema_privilege('ana','team','usage'), has_schema_privilege('ana','team','create'), has_column_privilege('ana','orders.loads','kg','insert'), pg_has_role('ana','readers','member'), pg_has_role('deployer','readers','usage'), has_database_privilege('ana','freshet','connect'), has_function_privilege('pounds(numeric,int)','execute'), has_table_privilege('ana','load_totals','select with grant option')
select c.oid::regclass, count(*) from pg_class c join pg_attribute a on attrelid=c.oid and attnum>0 where c.oid::regclass in ('load_totals','orders.stops') group by c.oid::regclass order by 2
select (information_schema._pg_expandarray(indkey)).* from pg_index where indexrelid='orders.stop_key'::regclass
select information_schema._pg_char_max_length(information_schema._pg_truetypid(a.*, t.*), information_schema._pg_truetypmod(a.*, t.*)) from pg_attribute a join pg_type t on t.oid=atttypid where attname='code' and attrelid='orders.loads'::regclass
select generate_subscripts(indkey,1), unnest(indkey), tableoid from pg_index where indexrelid='by_loads'::regclass
select name, current_setting(name), unit from pg_settings where name in ('statement_timeout','DateStyle') order by 1
select set_config(name, 'hi', false) from pg_settings where name = 'application_name'; show application_name
select count(*) from pg_timezone_names where name='Europe/Paris'
select * from pg_options_to_table(array['a=b=c','d'])
select * from current_schema()
select pg_get_indexdef('by_loads'::regclass, 1, true), pg_get_indexdef('by_loads'::regclass), pg_index_column_has_property('by_loads',1,'desc'), obj_description('load_totals'::regclass), col_description('orders.loads'::regclass,4)
\d load_totals
\d team.mine
\du ana
select roleid::regrole, member::regrole, admin_option, inherit_option, set_option from pg_auth_members where member = 'ana'::regrole
\drds ana
\dn+ team
\dm
\dv team.*
select attname, attnum, atttypid, attlen, atttypmod, attndims, attbyval, attalign, attstorage, attnotnull, atthasdef, attisdropped, attcollation from pg_attribute where attrelid = 'orders.loads'::regclass and attnum > 0 order by attnum
select attrelid::regclass::text, attname, format_type(atttypid, null), attnotnull from pg_attribute join pg_class c on c.oid = attrelid where attrelid < 16384 and attnum > 0 and attname <> 'stxdexpr' and relkind in ('r', 'v') order by 1, attnum
select t.oid::regtype, (with recursive up (oid, depth) as (select typelem, 0 from pg_type where oid = t.oid union all select typelem, depth + 1 from pg_type join up using (oid) where typelem <> 0) select array_agg(oid order by depth) from up) from pg_type t where oid in (23, 1003, 1013) order by t.oid
