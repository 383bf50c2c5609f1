-- Each call with its sample.
SELECT * FROM calls JOIN samples USING (sample_id)
