from hushgrid.cli.main import main

raise SystemExit(main())
