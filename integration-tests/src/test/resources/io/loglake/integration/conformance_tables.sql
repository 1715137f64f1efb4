CREATE TABLE events (
  event_id BIGINT NOT NULL, event_time TIMESTAMP(3) NOT NULL, event_type VARCHAR NOT NULL,
  user_id BIGINT, campaign_id INTEGER, channel VARCHAR, url VARCHAR, duration_ms INTEGER,
  amount DECIMAL(12, 2), score DOUBLE PRECISION, is_mobile BOOLEAN, properties MAP<VARCHAR, VARCHAR>
) WITH (time_column = 'event_time', partition_by = 'event_type', bucket_by = 'user_id');

INSERT INTO events
SELECT n::bigint,
  TIMESTAMP '2024-02-26 22:00:00' + (n * n * 97 + n * 1300) * INTERVAL '1.001 seconds',
  (ARRAY['view', 'click', 'view', 'cart', 'purchase', 'view', 'search'])[n % 7 + 1],
  nullif(n * 5 % 9, 0)::bigint,
  nullif(n % 4, 0) * 10,
  (ARRAY['email', 'Ads', '日本', NULL, ''])[n % 5 + 1],
  'https://shop.example/' || (ARRAY['a/b', 'item_7', '100%', 'Cart'])[n % 4 + 1] || '?q=' || n,
  nullif(n * 37 % 11, 3) * 100,
  (CASE WHEN n % 7 IN (3, 4) THEN n * 1.25 END)::decimal(12, 2),
  (nullif(n % 13, 5) / 4.0)::float8,
  CASE WHEN n % 3 > 0 THEN n % 3 = 1 END,
  (CASE n % 3 WHEN 0 THEN '{}' WHEN 1 THEN '{"plan": "pro"}' END)::jsonb
FROM generate_series(1, 60) AS n;

CREATE TABLE users (
  user_id BIGINT, name VARCHAR, country VARCHAR, signup_date DATE, level INTEGER, time TIMESTAMP(3)
) WITH (source = 'kafka');

INSERT INTO users
SELECT id::bigint, name, country, signup::date, level, signup::timestamp
FROM (VALUES (1, 'Ann', 'JP', '2024-01-31', 1), (2, 'bob', 'US', '2023-12-31', 2),
  (3, 'Çağla', 'TR', '2024-02-29', 2), (4, 'Dee', NULL, NULL, 3), (5, 'O''Neil', 'US', '2024-01-01', NULL),
  (12, 'Eve', 'JP', '2022-06-15', 1), (NULL, 'guest', 'US', '2024-02-01', 1))
  AS rows (id, name, country, signup, level);
