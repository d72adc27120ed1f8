CREATE UNLOGGED TABLE public.splitpoint_lives (
    name text NOT NULL,
    installation bigint NOT NULL,
    writer xid8 DEFAULT pg_current_xact_id() NOT NULL
);
CREATE TABLE public.splitpoint_registry (
    only_row boolean DEFAULT true NOT NULL,
    generation uuid DEFAULT gen_random_uuid() NOT NULL,
    CONSTRAINT splitpoint_registry_only_row_check CHECK (only_row)
);
CREATE TABLE public.splitpoint_runs (
    id text NOT NULL,
    room bytea NOT NULL,
    replica bytea NOT NULL,
    server bytea NOT NULL
);
INSERT INTO public.splitpoint_lives VALUES ('777b8955-ed3a-4c1d-8712-de1f0b505148/16392/16392/5/20270110182018194773', 7729245544916771152, '728');
INSERT INTO public.splitpoint_lives VALUES ('777b8955-ed3a-4c1d-8712-de1f0b505148/16392/16392/5/20270110182036352241', 7729245544916771152, '734');
INSERT INTO public.splitpoint_registry VALUES (true, '777b8955-ed3a-4c1d-8712-de1f0b505148');
INSERT INTO public.splitpoint_runs VALUES ('01582e88ffdfef424c42b8ca7f8d6d002101501b255f1c71753948d91c131ba852664bb3f0a71ee3898fca5999469d8bec', '\x61636d652f756e6865617264', '\x61', '\x7765622d32');
ALTER TABLE ONLY public.splitpoint_lives
    ADD CONSTRAINT splitpoint_lives_pkey PRIMARY KEY (name);
ALTER TABLE ONLY public.splitpoint_registry
    ADD CONSTRAINT splitpoint_registry_pkey PRIMARY KEY (only_row);
ALTER TABLE ONLY public.splitpoint_runs
    ADD CONSTRAINT splitpoint_runs_pkey PRIMARY KEY (id);
CREATE INDEX splitpoint_runs_room ON public.splitpoint_runs USING hash (room);
